# One datagram in an outage made a whole audience expire

**Found by** the model tester `record3` (`one-datagram-expires-an-unreachable-site.py`). It also found [the switched-off audience](bug-switched-off-audience-keeps-its-room.md) by itself.

**How it showed.** Twenty viewers could not reach their agent for 340 s. After 40 s one report got through, and all twenty lost their sessions.

**Cause.** The agent held itself to be out of reach only if five members had fallen silent together with the last one that it heard. After the one report, that was a single viewer.

**Fix.** Members that have been silent ever since an absence count towards the five, so the clock stops again once nobody has been heard for 15 s. An absence that is still in doubt goes on, and keeps its uncounted time.

**Cost.** A short visit no longer clears a site of viewers that were switched off. They go when their room is needed, or once somebody has been heard for 260 s in all.

**What is left.** Each such datagram lets the clock run for 15 to 20 s, so about thirteen of them, over half a minute apart, still expire the others. No test shows that.

**Test.** `StrandedViewersTest.oneReportThatGetsThroughDoesNotEndTheOutageOfAnAudience`.
