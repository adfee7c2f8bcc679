# A basic join cost a critical viewer its group

**Found by** the `record` tester, a model. With `max_groups` of 2, critical TVs held 3,000 and 10,000 kbit/s. A basic join on a link of 1,500 took the second down to 3,000.

**Cause.** Such a request was refused only while the budget bound. We had [called that forced](../forced-choices.md), but it followed from our own rule, and not from the brief.

**Fix.** One test for both of the planner's paths, `RequestScreening.findsGroup`, compares the channel's best set of tiers with the asker and without. The reason is `CONSOLIDATION` under any budget. `PRIORITY` would keep uplink for a request that lacks none, and put an ample site on the slow path for 10 s.

**Wrong first try.** The record went on after the refusal. In 3 of 2,500 fuzzed sites a later request of the same record freed the group. A record now ends there.

**What stays.** An admitted viewer whose link falls is followed down at anyone's cost, since it may be neither parked nor left without a picture for its link.

**Cost.** `compare` on `three-screens` with two sites has 8 refusals, and had none. Four ample sites with 120 channel changes a viewer-hour had none in 300 s. Only a request that fits no open group of a full channel pays for the test.

**Tests.** `RegroupingTest.aJoinThatWouldCostAHigherPriorityItsGroupIsRefused`, and `tools/rechecks/priority-on-ports-and-groups.py`.
