# A regrouping lowered a viewer that had just held the new group's tier

**Found by** the `recheck` tester, a model, once in each of two large runs of 0.6.0. A phone that had held 1,500 kbit/s was put on 800, since 1,500 was not open. A regrouping then closed 800 and opened 1,500, and the phone fell to 400 for about 7 s. Those runs' histories are gone.

**One cause that fits.** A hold-down pins a viewer at its present tier, except for a tier that it gave up to others. A channel change did not count as giving one up. So a viewer that changed channel within 12 s of a move down was pinned at whatever the open groups gave it, for the rest of that time.

**Fix.** It now counts, for a viewer that reports its capacity.

**A second cause.** Until the first survey after its request, a newcomer counted as unmeasured, so a regrouping could not take it up. We cannot say which of the two those runs met.

**Fix.** The planner keeps a request's link state until a survey has seen its record (`AskersLinks`). It is tied to the assignment's number, so a void ends it. It ages by the request's own reports, and a record that moves the viewer carries that age. A request now says if its state may rest on an undated report, and such a state is not kept.

**The same fault came again after that survey.** A viewer that has just joined has one report, which was good for any tier in its request, but for no raise in a survey. While that report is fresh, the filter now offers what the request was offered.

**What stays.** A newcomer that has sent no report of capacity is lowered like any other unmeasured viewer, as `fresh` demands.

**Cost.** Each request adds an entry to a map for up to a survey's period.

**Tests.** `HoldDownTest.norFromOneThatItHeldBeforeAChannelChange`, `RegroupingTest.soItDoesBeforeItsFirstSurvey` with the one after it, and `DampingTest.aRegroupingTakesANewcomerUpOnTheReportThatPlacedIt`. `tools/rechecks/priority-on-ports-and-groups.py` plays it on real processes. No test shows that the agent marks an undated request.
