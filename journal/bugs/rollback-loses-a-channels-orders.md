# A wrong apply and its rollback deleted a channel's rule and disabled tiers

**Found by** the `nightshift` tester, a model (nightshift-2).

**How it showed.** A file that lacked an unwatched channel was applied, and undone with the printed command. That evening's rule and a disabled tier were gone, and neither command had said so.

**Cause.** A change dropped the orders for whatever it removed, and a rollback took orders only from the running network.

**Fix.** A change that would remove a rule's channel or tier is refused, as one that empties its region was. That will not do for a disabled tier, since the manual says to disable a tier before removing it. So the preview names the end of its disabling, and a rollback gives each tier the state that it had in the newest kept network that had it.

**An option that lost.** Keeping orders for missing tiers for good would disable a tier that is added months later.

**Cost.** A rule must be cleared before its channel is removed.

**Tests.** `ChannelRulesTest.norCanItsChannelOrItsTierBeRemoved` and `StandingOrdersTest.aRollbackBringsARemovedTierBackAsItLastWas`.
