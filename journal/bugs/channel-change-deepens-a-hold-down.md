# A regrouping lowered a viewer that had just held the new group's tier

**Found by** the `recheck` tester, a model, once in each of two large runs of 0.6.0. A phone that had held 1,500 kbit/s was put on 800, since 1,500 was not open. A regrouping then closed 800 and opened 1,500, and the phone fell to 400 for about 7 s. Those runs' histories are gone.

**One cause that fits.** A hold-down pins a viewer at its present tier, except for a tier that it gave up to others. A channel change did not count as giving one up. So a viewer that changed channel within 12 s of a move down was pinned at whatever the open groups gave it, for the rest of that time.

**Fix.** It now counts, for a viewer that reports its capacity.

**Another is open.** Until the first survey after its request, a newcomer counts as unmeasured, so a regrouping cannot take it up. The next survey raises it. We cannot say which of the two those runs met.
The planner could keep the request's link state until then. We did not build that: the state may rest on an undated report, which must raise nobody, and a request does not say so.

**Tests.** `HoldDownTest.norFromOneThatItHeldBeforeAChannelChange`, and the expected failure `RegroupingTest.soItDoesBeforeItsFirstSurvey`.
