# A lane that had stalled could blame its controllers before it had read its sockets

**Found by** the model tester `stress`, by reading, after one needless takeover at a site of 97,000.

**Cause.** After a stall, the controllers' silence was excused for 150 ms by the clock. One more task of 150 to 250 ms used that up. The agent then told its standby that it was cut off, and refused requests.

**Fix.** The excuse also lasts for two ticks, between which a loop always reads its sockets.

**Cost.** A lane with such long tasks notices a real cut-off up to two ticks later.

**Test.** `HearingTest.oneLongTaskAfterAStallDoesNotUseUpThatTime`. We did not reproduce the takeover on real processes, so it may have had another cause.
