# A ride outlasts its mate

**Found by** a model, in [seed 702620](findings-of-the-lines-mix.md) of the lines mix. A standard viewer's channel change was refused for priority, though it fitted.

**Cause.** A survey had drawn a premium phone to the dearer group that the TV on its line was about to get. The TV then changed channel. Until the next survey the phone still claimed that group, so room was kept for both. On an ample site it was raised into it for nothing.

**Not chosen.** A ride could give no claim at all. But the raises of a full site go by the claims, and the mate's raise does not fit the line unless the rider comes too.

**Fix.** `LineLimits.endRides` keeps a rider where it is once no mate is on its channel. It looks at the lines of each record's requests, and once at all lines of a new survey, which may predate a request.

**Test.** Two cases of `MatesRideTest` fail without the fix. It was not played on real processes.

**Cost.** One more look at the link state of each screen on a full line, for each survey and request.
