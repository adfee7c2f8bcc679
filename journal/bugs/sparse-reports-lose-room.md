# A join took the room of a viewer whose reports were sparse

**Found in** the project's own records (a `long` seed), and shown on real processes by the `record` tester, a model. A premium viewer reported every 4 s and waited for 6,000 kbit/s. A basic join took 3,000 of that room.

**Cause.** A lone report may be inflated, so it raises a slow viewer by one tier only. That ceiling passed for the viewer's goal, and no more room was kept.

**Fix.** When the report shows room for more than the step, the state is `THIN`, so the viewer keeps its claim as a silent one does.
That alone would have made things worse, since 15 s of `THIN` states lapse a viewer, which is then not raised at all. So a window that is as full as it can be also ends a silence.

**Test.** `LinkFilterTest.aSlowViewersOneStepIsNotItsGoalAndDoesNotLapse`.

**Cost.** Room is kept for such a viewer's best tier while it climbs, though its link may end below that.
