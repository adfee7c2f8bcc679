# Two runs on crowded cores left a dead tier late, or had the wrong groups

**Found by** an earlier model, which left two rows in the README and no log, script or note. The first is traced, and is no bug. By their words they are failures of two scripts in `tools/rechecks`.

**A paced viewer lost 1.2 s as it left a dead tier** (`dead-tier-is-left.py --paced`). A tier gets three times its longest recent pause before it counts as dead, so a test's sender that is held up once makes the forwarder patient. I held the sender up for 370 ms, 3 s before the death, and the port then had no packets for 1,285 ms. That is the rule working as the manual says, and pacing plays no part in it. I chose the 370 ms to fit, so this shows a sufficient cause, and not that run's. `DeadTiersTest.aSenderThatHasLatelyStalledIsGivenThreeTimesAsLong` has the same story.

A later model, the `wire` fixer, ran that script four times beside four other scripts and four busy loops on two cores, and recorded the uplink too. One run lost 1,229 ms with nothing injected. Its uplink shows that the test's sender had stalled for 256 ms, 5 s before the death, which gives the tier 768 ms.
The three runs without a stall lost 520 to 602 ms. So the rule accounts for most of the difference, and the crowded cores presumably for the rest. The manual now gives the rule beside the figure.

**An uplink had the wrong groups after a tier was reserved** (`reserved-tier-is-joined.py`). By reading, the script can be wrong in two ways. It sent no video, and a site joins the other tiers of a silent channel to hear whether they live, so groups came and went that the script did not expect. Its rule also ends after 35 s, however slow the steps before that are. It now sends video. It passed once before that change and once after it, both on crowded cores, so I did not reproduce the failure.

The `wire` fixer ran the old script four more times on two very crowded cores, and it passed. By the script's rates no probe fits at any step, so of those two ways only the rule's end remains. **That run is still not traced.**

## Three bugs that the search found

The `wire` fixer, a model, found these by reading and by deterministic tests. None fits the runs above.

- **What the forwarder was too busy to read counted as a stall of the sender.** Its ring of packets holds 1.28 s, and is dropped whole when it overflows. The gap became the stream's longest pause, so for up to two minutes a dead tier got 4 s or more in place of 300 ms. A skip now ends the timing (`DeadTiersTest.whatTheForwarderWasTooBusyToReadIsNoStallOfTheSender`).
- **A loan pushed a reserved group off the uplink.** A probe that borrowed a silent group's room was counted against the reserved tiers too, so one of those was left until the loan ended. It no longer is (`aLoanTakesNoReservedGroupsRoom`).
- **So did a probe at the end of a handoff.** For one tick the table still counted the reserved group as watched, so its room looked spare. Probes now get only what the reserved groups leave (`ReservedTiersTest.theyStayJoinedWhileNoVideoComesAndTheForwarderIsHeldUp`, which found it).
