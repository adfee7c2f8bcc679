# One datagram in an outage made a whole audience expire

**Found by** the model tester `record3` (`one-datagram-expires-an-unreachable-site.py`). It also found [the switched-off audience](switched-off-audience-keeps-its-room.md) by itself.

**How it showed.** Twenty viewers could not reach their agent for 340 s. After 40 s one report got through, and all twenty lost their sessions.

**Cause.** The agent held itself to be out of reach only if five members had fallen silent together with the last one that it heard. After the one report, that was a single viewer.

**Fix.** Members that have been silent ever since an absence count towards the five, so the clock stops again once nobody has been heard for 15 s.

**Thirteen datagrams still did it,** as the fixer `absence` confirmed in the agent's rig. The 20 s that it takes to notice an outage are left out once it ends, but one datagram ended it, and the 20 s after it paid that debt though nobody was heard in them. The clock then ran for 15 to 20 s more.
Now the debt is paid only with time between two signs of life that are under 15 s apart. Lone datagrams never start the clock, and after a longer contact the next 20 s are owed afresh. Below five members the debt is paid as before, and the alarm counts the time in which nobody is heard, so the clock still never stands without an alarm.

We weighed setting the clock back at each stop instead. That would have cleared `viewers_silent` at every datagram.

**Cost.** Short visits do not clear a site of viewers that were switched off, and neither does a lone viewer that speaks only every 15 s or less often. They go once others have been heard for about 280 s in all.

**What is left.** A datagram every 14 s for over four minutes is the same input as one slow viewer among boxes that are off, so the others expire. Each restart of the agent in an outage counts up to 20 s.

**Tests.** `StrandedViewersTest.oneReportThatGetsThroughDoesNotEndTheOutageOfAnAudience` and `manyReportsThatGetThroughOneByOneDoNotEndItEither`.
