# A standby cut from a table that it hid from web players

**Found by** the `usher` tester, a model, in the fix that shows no web player a table which rests on a disk alone.

**How it showed.** A standby missed a record, the quorum was lost, and the forwarder restarted. When the owner was paused and the link shrank, the standby made a fallback, but answered HTTP players 503. They stayed on a group that was gone.

**Cause.** Two rules judged one table. `isTrusted` allowed the cut, since the standby had once been whole and no witness was missing. `isDoubted` looked only at where the table came from.

**Fix.** A table that may be cut from is not doubted.

**Test.** `StaleWebAnswersTest.aStandbyShowsATableThatItMayCutFrom` gets the 503 without the fix. It stops before the cut: in that rig the standby made no fallback after the owner's pause, and I did not find out why. The tester's script covers the cut on real processes, and passed once with the fix.

**Cost.** None.
