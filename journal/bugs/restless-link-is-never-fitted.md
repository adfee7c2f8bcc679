# Under a restless link a site was never fitted, or never opened

**Found by** the `owner` tester, a model, with `unsteady-link-is-never-fitted.py` and `unsteady-link-keeps-the-site-from-opening.py`.

**How it showed.** The reading sank from 200 to 100 Mbit/s every 4 s. A site that was 600 ms from its controllers still sent 304 Mbit/s after 30 s, and answered no request. At 300 ms, a site whose forwarder had restarted never opened. The status said "No alarms."

**Cause.** Each stored cut or opening was discarded if the limit had moved since it was planned, however much it would have relieved the link.

**Fix.** [Every loop of repairs is bounded](../progress-under-a-restless-limit.md). An owner also raises `over_budget` or `site_not_open` after 5 s. Its other alarms are reviewed only while the site runs, which is why these have a review of their own.

**Tests.** `ProgressTest`, of which eight cases fail without the fix, and the last phase of each seed of `ChainFuzzTest`. `OwnCutsTest` has the alarms.
`ChainJudge` now lets a step above the limit pass if it lowers the load and settles no request, as the promises do. The checker allowed that only for early cuts above a pending declaration, and now allows it for stored ones too. `VoidingTest.anOwnerWithNoVersionsLeftStillCutsAndOpensAgain` used the endless loop to spend its versions, so its dips are now 5 s apart.
