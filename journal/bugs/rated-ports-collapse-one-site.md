# With rated ports, three seconds of a burst collapsed a lone site

**Found by** the `stress` tester, a model (`rated-ports-collapse-one-site.py`).

**Cause.** That of [the lane's collapse](burst-collapses-a-lane.md). Describing a request looks at every screen of its port, so a turn built 128,000 screens and then planned for a millisecond.

**Fix.** A request is described only when the planner reads it, which had been done for speed before we came to this bug. The script passed at our first run, with no refusal.

**Test.** Only the script shows it.
