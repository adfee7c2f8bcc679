# A screen was lowered because its mate stood in its way

**What happened.** In a burst at a short site with two screens a home, a viewer was now and then lowered for `PRIORITY`, though an open group was within its link and its share of the line. A model that tested [riders](../riders-share-a-record.md) saw it once on real processes.
We suspected the riders, and then reports that a stall had left unread. But the simulator showed it in one of three seeds without riders too, and the planner had a fresh state for the viewer.

**The cause.** A higher priority's request closed the viewer's group, and opened a dearer one that it could ride. Its line had room for that only if a lower mate gave way, so the mate was capped and the draft made again.
That draft had moved someone, and so took no request. Without the request there was no ride, so the mate had given way in vain, and every raise on the line was put off. The third draft took the request, and had to lower the viewer.

**The mend.** A draft in which nobody has moved but the mates that give way now takes the request. If the ride still does not follow, they are spared as before.
`LineLimitsTest.aScreenWhoseGroupARequestClosesTakesItsShareBackToRide` fails without it.
