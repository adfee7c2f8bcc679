# A recovery's generation was lost if every controller died

**Found by** seed 202049 of the simulation's `restore` mix, which gave a ticket key's number twice.

**Cause.** Only the controllers' memory said that [a generation](../generations.md) was due. The empty replicas' votes outlived it, in the logs that they then copied.

**Fix.** `recover` carries a mark, which is the least generation that will do. Every controller saves the highest mark beside its directory, and an empty replica votes only after that. Notices pass the mark on, so one that was down has it with its first link.
While the settings' generation is below the mark they take no other change. A mark is never cleared, so an old disk or a repeat does no harm. It replaces the message and the field that did this in memory.

That was not enough. Once the mix had changes of the network, seed 310045 used a version twice: a change had been waiting for a quorum since before `recover`, and was committed right after the election.
A controller that hears of a mark now gives up the settings that it was offering, a keeper takes no offer with a lower mark than its own, and every message among keepers bears the mark, so that the elected one knows it.
`LostCopiesTest.settingsThatWereWaitingForAQuorumAreNotCommittedByARecovery` shows that.

An entry in the directory's log lost on reading. The new leader sends its snapshot first, and the others could elect one of themselves without the entry.

**Cost.** A recovery waits for one more file to be written. A `recover` that a controller of 0.4.0 takes has no mark, and begins no generation until a site shows newer settings.

**Tests.** `LostHistoryTest.aRecoveryBeginsAGenerationThoughEveryControllerDiesJustAfterIt` and `LostCopiesTest.aRecoverysMarkIsOnDiskBeforeAnyVoteAndReachesAControllerThatWasDown`.
