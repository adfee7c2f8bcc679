# A request that had been delivered was refused after an old disk

**Found by** the `reader`, a model, in one of 606 fresh seeds at `17e30797`: `tiercast simulate --mix lines --seed 640338`. Later code may play that seed differently.

**How it showed.** A partition inside the site began at 2.85 s. A channel change was delivered at 3.19 s, but its viewer was not told. The forwarder died at 4.5 s, and returned on an old disk at 14 s.
The opening put the viewer back on its former channel, and the request was then refused for budget. The checker reports that a refused request took effect, and that another viewer lost its group without leaving.

**Likely cause.** The confirmation never reached the owner. An owner [plans again what it never answered](opening-carries-out-what-nobody-was-told.md), even if the forwarder had delivered it. `OpeningTest.aJoinThatAnOldDiskLostBeforeItWasConfirmedIsPlannedAgainOrRefusedForGood` accepts that, and the checker does not.

**The trace.** At `98b43b4c` the same plot passes if the forwarder keeps its own disk, and also without the partition, so it takes both faults. It still fails without the later cut. A delivered request that is admitted again fails the checker too, as `durable`, since the opening undoes it for about 100 ms first.

**What is undecided.** The owner cannot tell a lost install from a lost confirmation. Carrying the request out can park someone for a join that was never delivered, and refusing it takes back a delivery that nobody had heard of. No fix was tried, and the checker was given no excuse.

**How it ended.** By [the argument for any protocol](../what-no-opening-can-know.md), no further message lets the owner tell the two apart. Judging the request again admits it whenever that is right in both histories, so only the case in which they need different answers is left.
`OpeningTest.itIsRefusedOnlyIfItNoLongerFitsAndThenHarmsNobody` holds that.

**The second reader, a model, put it back among the known issues.** [The argument leaves fixes that only cost time](../what-no-opening-can-know.md#why-all-five-are-known-issues-again).

**The fix.** An opening notes each such request as [withdrawn](../asking-the-viewers.md), and no agent then calls it refused. The delivery itself is still undone, since nobody had heard of it.
The checker now accepts that undoing if a disk was lost, and the viewer had heard neither the place nor a final answer. It still reports a refusal.
`RecordsInDoubtTest.aJoinThatALostDiskMayHaveDeliveredIsNotRefusedAndParksNobody` shows it, and the chain's fuzzer demands it. The seed had stopped failing before the fix, so it shows nothing.
