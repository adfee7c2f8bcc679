# A playable channel was refused as `UNPLAYABLE`

**Found by** the `record` tester, a model, as a lead: under `max_groups: 1` with two codecs, 65 requests got that reason though their devices could play the channel.

**Cause.** `Admission` used it for a device that shares no tier with the channel's viewers, when the channel may have no more groups. A client takes `UNPLAYABLE` for lasting, and this refusal is not.

**Fix.** The reason is `CONSOLIDATION`, which already stands for `max_groups`. We added no new one, since the nodes of 0.4.0 would not know it. `PRIORITY` would have kept room that cannot help.

**Test.** `NeighboursTest.aDeviceThatNeedsOneGroupTooManyIsNotCalledUnplayable`.
