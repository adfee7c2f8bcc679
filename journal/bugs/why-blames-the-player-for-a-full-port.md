# `why` blamed the player for a full port

**Found by** the `planner` tester, a model (`why-blames-own-line-for-full-port.py`). Of a TV that reported a clean 100 Mbit/s, it said that "its player reported trouble".

**Cause.** That of [the needless hold-down](giving-way-starts-a-hold-down.md): nothing told a share from a measurement.

**Fix.** `why` reads the same mark, and names the port.

**Test.** `PlaceExplanationTest.aFullPortIsNotBlamedOnTheViewer`.
