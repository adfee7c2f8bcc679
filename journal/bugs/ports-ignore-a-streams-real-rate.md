# A stream above its rate counted at the declared rate on lines and ports

**Found by** a model that listed the known bugs of 0.6.0, by reading.

**Cause.** Charges were added to the uplink's sums alone.

**Fix.** The line's division, the planner's check of a draft and the forwarder's check of a handoff all add up what a group brings.

**The first seconds have no fix.** A stream that has begun to run over, and one that sends a burst and then pauses, have brought the same bytes until the pause is due. Streams with bursts 4 s apart [are real](../dead-tiers.md), so a site that acted sooner would lower viewers for streams that keep their rate. Judging overlapping windows could shorten the worst case from 10 s towards 5, and was not built. The manual states the 10 s.

**Tests.** `RatedPortTest.aStreamAboveItsRateCountsAsWhatItBrings`, and `LinePriorityTest.aStreamThatPassesItsRateCostsTheLowerPriorityItsRoom`. It was not run behind a real bridge.
