# A basic mate made a critical screen follow a short outage

**Found by** the `planner` tester, a model (`mate-ends-patience-with-outage.py`). In an outage of 5 s the critical TV fell to its lowest tier, and the basic one then had its room.

**Cause.** The line inferred an outage from every screen being above its reports. A screen on a low tier is not.

**Fix.** The line asks the filter's own rule for outages.

**Test.** `LinePriorityTest.aMateOnALowTierEndsNobodysPatienceWithAnOutage`.
