# A sleep that stopped the wall clock too let old reports pass as fresh

**Found by** reading, when [sleeps were first handled](../viewer-clocks.md). A suspended virtual machine may wake with both its clocks where they were. Its agent then planned on its old reports for up to 3.9 s.

**Fix.** Each controller echoes the agent's time, and says how long it has held that. If the hold is longer than that time is old, the agent has slept, and it forgets its reports as after any sleep. Every record needs a controller's answer, which comes behind those echoes.

We first thought of watching the controllers' time of day. A queue that drains looks like a jump of it, and so does a clock that is set, and either would have sent two million viewers to read the clock again. A hold has neither fault.

**What has no fix.** A record that was stored before the sleep can be delivered just after it. Whatever is checked last, the machine can stop between that check and the delivery, and nothing on it can tell. The record was decided in time, and the manual says that a fault can hold one up.
A client that misses its own sleep, and dates an old measurement anew for a new agent, sends just what a new viewer sends. The shipped clients notice sleeps.

**Test.** `LateRecordsTest.noRaiseIsPlannedFromBeforeASleepThatStopsTheWallClockToo`. It replaces an expected failure for the stored record. No real machine was suspended.
