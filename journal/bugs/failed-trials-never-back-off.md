# A seldom reporter's failed trials never back off

**Found by** the model tester `loss-fixes4`. It came with [the fix for uneven loss](uneven-shared-loss-lowers-seldom-reporters.md), and was never released.

**How it showed.** A paced viewer on a narrow line reports every 6 or 10 s, and all its neighbours lose 0.01%. It was moved up and down every 30 or 40 s for good, and lost 10% for most of that time.

**Cause.** The verdict waited for a third report, which came over 15 s after the raise. `LinkFilter.dropped` then took the try to have lasted, and cleared the strikes.

**Fix.** That fix was undone. Whatever delays a verdict must keep it within `TRY_MS`, or lengthen that.

**Test.** `UpstreamLossTest.underSharedLossTheFailedTrialsOfOneWhoSeldomReportsBackOff` fails with that fix. The tester's script passes: the waits are 12 s and then 24 s.
