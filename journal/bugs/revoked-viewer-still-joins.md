# Overrides were confirmed before the site had them

**Found by** the `replicas`, `record` and `desk` testers, all models. Straight after a revocation was answered `not_watching` or `in_force`, 37 of 40 viewers were admitted, and watched on.
`in_force` also came with the only agent paused, and for a new priority with the forwarder paused.

**Cause.** The call looked only at the controllers' ledger. A viewer that is absent or already `basic` looks right there at once. The agent judges tickets, and got the overrides at the leader's next tick, up to 250 ms later.

**Fix.** An agent names the version of its keys in every message, and reports at once when that changes. The call waits until the site has the version that it committed, and only then looks for the viewer.
`in_force` also needs the forwarder to have installed the viewer's assignment. Clearing an override, which waited for nothing, is answered in the same way.
The leader now sends keys when the directory changes. Waiting for its tick would have been right too, but would have held a subscriber system that calls in sequence to about 8 of its 20 calls a second.

A site that has never had an agent counts as having the keys, since its first owner gets them with its grant.

**Tests.** `StatusDataTest.anOverrideGoesToTheSiteAtOnceAndCountsOnlyWhenItsAgentReportsIt`, `PriorityChangeTest.theAgentSaysAtOnceWhichRulingsItHas` and `PriorityCallsTest`.

**Cost.** The call takes a round trip to the site, and 2 s if the site is cut off. An agent of 0.4.0 reports no version, so its site's overrides are answered `pending`, though they take effect as before.
