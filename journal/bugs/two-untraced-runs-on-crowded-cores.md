# Two runs on crowded cores left a dead tier late, or had the wrong groups

**Found by** an earlier model, which left two rows in the README and no log, script or note. **Neither is traced.** By their words they are failures of two scripts in `tools/rechecks`.

**A paced viewer lost 1.2 s as it left a dead tier** (`dead-tier-is-left.py --paced`). A tier gets three times its longest recent pause before it counts as dead, so a test's sender that is held up once makes the forwarder patient. I held the sender up for 370 ms, 3 s before the death, and the port then had no packets for 1,285 ms. That is the rule working as the manual says, and pacing plays no part in it. I chose the 370 ms to fit, so this shows a sufficient cause, and not that run's. `DeadTiersTest.aSenderThatHasLatelyStalledIsGivenThreeTimesAsLong` has the same story.

**An uplink had the wrong groups after a tier was reserved** (`reserved-tier-is-joined.py`). By reading, the script can be wrong in two ways. It sent no video, and a site joins the other tiers of a silent channel to hear whether they live, so groups came and went that the script did not expect. Its rule also ends after 35 s, however slow the steps before that are. It now sends video. It passed once before that change and once after it, both on crowded cores, so I did not reproduce the failure.

## Two bugs that the search found

The `wire` fixer, a model, found these by reading. Neither fits the runs above.

- **What the forwarder was too busy to read counted as a stall of the sender.** Its ring of packets holds 1.28 s, and is dropped whole when it overflows. The gap became the stream's longest pause, so for up to two minutes a dead tier got 4 s or more in place of 300 ms. A skip now ends the timing (`DeadTiersTest.whatTheForwarderWasTooBusyToReadIsNoStallOfTheSender`).
- **A loan pushed a reserved group off the uplink.** A probe that borrowed a silent group's room was counted against the reserved tiers too, so one of those was left until the loan ended. It no longer is (`aLoanTakesNoReservedGroupsRoom`).
