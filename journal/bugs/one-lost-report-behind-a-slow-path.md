# Behind a slow path, one lost report got a viewer lowered

**Found by** the simulation's `slow` mix: seeds 7500030 and 7500181 at first, and 7500172 when we traced it. A basic viewer was lowered from 2,500 to 800 kbit/s, though it could have ridden up into an open group at 4,500.

**Cause.** With a round trip of 1.6 s the agent [dates its surveys ahead](slow-round-trip-raises-nobody.md), which leaves two or three reports. With one of them missing, the other was a lone report, and those raise nobody or by one tier.
The plan that closed the viewer's group fell into that half second.

**Fix.** If a viewer reports on time, and only the survey's lead has left its report alone, that report counts as two: it needs twice the tier's rate. First reports, slow viewers and late ones are doubted as before.

We thought of letting the older report confirm the newer. Its rate would then decide a move when it is over 5 s old, so only its date is used.

**Cost.** Behind such a path, an inflated report beside a missing one can raise a viewer by several tiers. It comes down again as after any failed try.

**Tests.** `LinkFilterTest.oneLostReportBehindASlowPathCostsNoRaise` and `aSlowPathLendsNoTrustToAFirstReportOrASlowViewers`. We did not show it on real processes.

**Longer round trips.** Beyond 1.75 s a site counts as cut off and admits nobody, as the manual says. Eight seeds whose round trip rose to 2.4 s for about a minute had no finding.

**It came back for reports that had waited.** At full size, viewers were lowered past an open group that their links carried, and moved there a second later. A change of timing then showed the same in `StalledLaneTest`, where the filter could be watched.
After a stall, the agent's own wait had made each newest report look 0.8 s late, so the viewer no longer counted as on time. Its lateness says nothing about inflation, and with no lead the two reports would have raised it. So the condition is gone. That this was also the cause at full size is likely, but not shown.
