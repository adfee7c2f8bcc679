# Giving way to a mate started a hold-down

**Found by** the `planner` tester, a model (`giving-way-starts-a-hold-down.py`). A premium TV stayed on its lowest tier for 11 s after the critical one had left.

**Cause.** A share of a line was only a ceiling, so the move was `OWN_LINK`, which the filter counts as a failure.

**Fix.** Such a ceiling is marked `CROWDED`, and the move has the reason `SHARED_PORT`. A line that has really shrunk still holds down those that it lowers, as does a screen's own link in the same record.

Viewers are still told `OWN_LINK`. The released protocol lists the reasons and does not say that more may come, and the testers' own clients, written from it, fail on an unknown one.

**What is left.** With no hold-down at all, `compare` went from 2.5 to 4.5 reversals an hour (`three-screens`, one site, 600 s, seed 101). We first blamed the paced screens' new trials, but taking those out changed nothing. So the hold-down stays where a line's reports vary.

**Test.** `LinePriorityTest.givingWayStartsNoHoldDown`.
That gives 2.3 in `ComparisonTest`, whose limit is 3, against 3.7 with no hold-down. Holding down only those that had just been raised gave 3.3.
