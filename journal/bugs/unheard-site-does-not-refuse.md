# A site that hears its controllers, but is not heard, did not refuse

**Found by** the project's own records. The `record` tester, a model, wrote `unheard-site-does-not-refuse.py`.

**How it showed.** With only the way to the controllers blocked, a join stayed `PENDING` for as long as that lasted.

**Cause.** The agent already knew. After 1.75 s without an echo of its own time it held new requests back, but being cut off was judged only by what it heard, so it never refused them.

**Fix.** The same test now refuses them as `CUT_OFF`. The time counts from the end of the agent's own last pause, since an echo needs a round trip after one.
We did not make it part of `ShardRoute.cutOff`, which also freezes the table. Records that still arrive are committed, and should be installed.

**What is left.** A request that was sent before the agent could know stays `PENDING`, as the design says. So did one at a site whose probes by UDP got through while its links did not, which is [fixed](stalling-standby-leaves-an-unheard-owner.md).

**Test.** `UnservedSiteTest.oneThatNoControllerHearsIsCutOff`.

**Cost.** A site with a round trip of over 1.75 s refuses the requests that it used to hold.
