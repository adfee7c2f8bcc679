# Giving way to a mate started a hold-down

**Found by** the `planner` tester, a model (`giving-way-starts-a-hold-down.py`). A premium TV stayed on its lowest tier for 11 s after the critical one had left.

**Cause.** A share of a line was only a ceiling, so the move was `OWN_LINK`, which the filter counts as a failure.

**Fix.** Such a ceiling is marked `CROWDED`, and the move has the reason `SHARED_PORT`. A line that has really shrunk still holds down those that it lowers, as does a screen's own link in the same record.

Viewers are still told `OWN_LINK`. The released protocol lists the reasons and does not say that more may come, and the testers' own clients, written from it, fail on an unknown one.

**Unsteady lines.** With no hold-down at all, `compare` went from 2.5 to 4.5 reversals an hour (`three-screens`, one site, 600 s, seed 101). We first blamed the paced screens' new trials, but taking those out changed nothing. For a while the hold-down stayed where a line's reports varied. Holding down only those that had just been raised gave 3.3 in `ComparisonTest`, whose limit is 3.

The reversals came from room that comes and goes with the line's *rate*, and the bug from room that a *mate* frees. So a screen that gives way now goes by the rate of that moment for 12 s, and no tier is barred. On `three-screens` with two sites, reversals went from 2.10 to 2.24 an hour, and lost picture from 5.91 to 6.00%, together with the other fixes of that day. A viewer's row is up to 16 bytes longer.

**Tests.** `LinePriorityTest.givingWayStartsNoHoldDown` and the one after it, and `tools/rechecks/priority-on-ports-and-groups.py`.
