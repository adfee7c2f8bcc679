# Behind a round trip of 1.2 s nobody was ever raised

**Found by** the `stress` tester, a model (`slow-round-trip-raises-nobody.py`, `starved-controllers-break-priority.py`). A raise was planned every 5 s, expired on its way,
was mended three times and was taken back. Starved controllers did the same, and one late wave gave a finding for each viewer.

**Cause.** A record is dated by the oldest report at its site, which is always about 3.9 s old. That leaves 1.05 s for the digest's way up, the wait for a plan, the commit and the way down.
The agent surveyed ahead, leaving out the oldest reports, but only by the leader's commit time. That knows nothing of the path, and is zero at an idle leader.

**Fix.**

- The agent takes the round trip from the echoes that each link carries anyway, so time in either side's queues counts too. It surveys ahead by that and the commit.
- Delays that come and go escape any one sample. So once a record's measurements have expired, the site surveys 1.4 s ahead for 20 s, starting with the survey for the mend.
- Surveying ahead used to leave viewers with two reports, which never lower anyone. [A window that only delays have cut short](late-reporter-never-lowered.md) now counts as full.

We thought of learning the exact lateness of each expired record. One pause of a controller would then have emptied every window at the site, and several records of one survey would each have added their lateness. A fixed step has neither fault.

**Tests.** `SlowPathTest` (round trips of 1.2 and 1.6 s), `LinkFilterTest.aWindowThatASlowPathCutsShortStillLowers`.

**The mend.** A mend without measurements keeps an expired lowering for a viewer's link, and the tester saw one delivered 11 s after its reports. It is now taken back, where the site has surely not delivered it (`FreshnessTest.aMendWithoutMeasurementsTakesBackALoweringForTheLinkThatWasNotDelivered`).
Two of 400 fresh seeds then broke `fresh`, since the checker counted that as a rise above the last committed tier, and we undid it for a while. But the promise speaks of the last installed tier, and the late lowering is what rests on old reports.
So the checker's rule was turned round: it allows the take-back, and now reports the late lowering unless a fault has left the site unsure of what it installed.

**Left.** `starved-controllers-break-priority.py` still fails. Its one run after the fix had 1 finding of `priority`, where the tester's had 6 and 39, and 12 of `durable`: fallbacks that reached the ledger after more than 5 s.
The three controllers there share a tenth of one core, which is [too little for any schedule](starved-controllers.md).
Two of 200 fresh seeds of the `slow` mix (7500030 and 7500181) lower a basic viewer that could have ridden up into an open group. Both have a round trip of 1.6 s, and a fifth or more of their reports lost or late.
The shortened window held only one report, which is [now fixed](one-lost-report-behind-a-slow-path.md).

**Cost.** While a site surveys ahead, two low reports lower a viewer, so it sits out fewer blips.
