# An opening carried out what nobody had been told

**Found by** the `owner` tester, a model, twice: with `forwarder-restart-parks-for-a-join.py` and with `opening-carries-out-a-withdrawn-cut.py`.

**How it showed.** The forwarder restarted while an install was on its way to it, and the owner lived. If that was a join and the link shrank meanwhile, a viewer was parked for the join, or the joiner was admitted to the slate. If it was a cut that was then withdrawn, everyone was lowered for it.

**Cause.** `TableCopy.isOwn` answered two questions: whether the forwarder can have delivered anything after the copy, and whether a viewer can have been answered after it. One unanswered install makes the first true and leaves the second false, since an owner answers only what was confirmed to it. The opening needed the second, got the first, and so took its members and cuts from the log's end.

**Fix.** The copy remembers the epochs under which this agent gave all the answers. If the log ends under one of them, the table alone counts, and the queue plans the open requests again. `isOwn` still governs refills.
An epoch whose opening was made from the table alone is among them, though that opening was never installed. Without that, a second restart carried out a cut that only the first opening had held.

**Tests.** In `OpeningTest`: `aJoinThatItsOwnerNeverAnsweredIsJudgedAgainAfterTheForwardersRestart`, `aWithdrawnCutThatNeverReachedTheForwarderMovesNobodyAfterItsRestart` and `norDoesOneInAnOpeningThatASecondRestartOvertook`. All fail without the fix. The spin model has the new rule.
`anOwnerWithAnUnconfirmedInstallDoesNotTakeItsOwnCopyForWhole` demanded the old rule itself, with a model desk that refuses where the real one plans again. It now demands that the join is admitted.

**What it gives up.** A standby can tell a viewer of an assignment whose confirmation the owner never got, though it answers no request. If the forwarder then loses its disk, and the standby neither takes over nor hands its copy back, the opening renumbers that viewer onto its earlier place. That takes three faults, as a lost fallback does.
I weighed using the log whenever the site has had a standby. That leaves the bug as it was at every site that follows the manual.

The spin model found a second case, with two lost disks. A join is delivered, a standby copies it, and the disk and the confirmation are lost. The owner opens without the join and refuses it. The disk is lost again, and the standby, which has missed that opening, refills the forwarder with the join.
That table is doubted, and the next opening drops the join. The owner cannot tell this history from the tester's, in which it must refuse, and an old disk can show such a table with no agent's help. So the model's assertion on refills now leaves out a join that a disk has lost. Those on what owners install are unchanged.

An install that the forwarder saved and did not confirm is in its table after the restart, and is kept. It fitted the link when it was saved.
