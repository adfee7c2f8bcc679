# Screens past the 32nd escaped their line

**Found by** a model that named one port of 30 Mbit/s in forty tickets. The last eight screens were planned as if each had the line alone, and nothing said so.

**Cause.** Dividing a line takes work that grows with the square of its screens, so the survey left out all past a limit.

**Fix.** The survey takes every screen, and the limit is enforced where it can be said: a join past it is refused as `LINE_FULL`. It is 64, a usual split of a passive optical network, so that such a port can be named.
A refusal alone would not have done. Members can come to a port by a new ticket, or be there from before an upgrade, and none may be dropped.

**What is left.** Only an operator's own tickets can bring a line past the limit, and then it costs its lane time.

**Test.** `CrowdedLineTest`.
