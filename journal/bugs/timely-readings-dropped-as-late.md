# Timely readings were dropped as late

**Found by** the `site-fixes` tester, a model, in [the new design of readings](../one-home-for-a-reading.md), before any release had it.

**How it showed.** With 1.1 s on the way from the forwarder to the monitor, a cut was never applied.

**Cause.** A monitor learns the forwarder's clock from its frames, so a reading's age is really a round trip. We had noticed that, and wrongly judged that a site's own network is never so slow.

**Fix.** Late readings are dropped only for a second. If no timely one has followed by then, the path is slow, and they count unless they are over 4 s old. The tester's other proposal, keeping the best estimate of the clock, fails on a path that is slow from the start.

**Test.** `LinkReadingsTest.steadilyLateReadingsCount`.
