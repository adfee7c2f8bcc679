# An agent took its own pause for a slow disk, for good

**Found by** the `stalls` tester, a model (`paused-agent-never-falls-back.py`).

**How it showed.** An owner was paused for 0.6 s with an install in flight, and was replaced. Much later, as the standby, it did not make a fallback, and the site sent twice its link until a quorum returned.

**Cause.** The agent timed the forwarder's disk by its own clock, pause included. Only its own next install could change the verdict, and a standby sends none. Nor does an owner without a quorum, which is just when a fallback matters most.

**Fix.** An install is not timed across a stall of the agent, and a verdict lapses after 5 s.

**Tests.** `FallbackSafeguardsTest.anAgentDoesNotTakeItsOwnPauseForASlowDisk` and `oneSlowSyncIsHeldAgainstTheDiskForSomeSecondsOnly`.

**Cost.** A quiet site with a disk that stays slow tries a fallback that is no quicker than the controllers' cut.
