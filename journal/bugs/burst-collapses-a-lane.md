# A burst of channel changes collapsed a lane

**Found by** the `stress` tester, a model (`burst-collapses-a-lane.py`).

**How it showed.** A lane of 125,000 viewers fell from thousands of decisions a second to about 20, and stayed there after the burst.

**Cause.** Each turn of each site described up to 128 requests just to count them, and went through all that waited.

**Fix.** Both had been [mended for speed](../an-agents-lane-under-load.md) before we came to this bug, and the lane no longer collapsed. One such walk was left: while a site cannot plan at all, as during an opening, every request and every tick still looked at up to 20,000 that waited.
It now looks only at the new ones, and at all of them four times a second, or when the site's obstacle changes.

**Test.** `AgentRequestQueueTest` has the walk. Only the script shows that requests are described late.

**What that left.** The script's crowd lagged on our machine, so we split it into two processes. In that one run the lane worked the burst off, and refused 112 requests as `OVERLOAD`, none of them critical.
But requests heard nothing for up to 9.8 s, which had [another cause](request-hears-nothing-in-a-burst.md).
