# A controller that lagged over a change of keys refuses healthy sites for good

**Found by** the tester `warden`, a model, as warden-1. It came with the rule that [no retired key is believed unasked](retired-key-seals-a-hand-back.md).

**How it showed.** One controller was cut off from its peers, but not from the agents, while a ticket key was replaced. Long after it had caught up, `status` called the site cut off, and told the operator who had just retired a key to trust it.

**Cause.** The controller judged the site's keys against its own stale settings, and kept that doubt for the life of the link. Only the operator's trust ended it.

**Fix.** A link with doubts is dropped once the ticket keys differ from those at its opening, so the agent hands back again. Dropping it at any change of the settings would have been simpler, but after a restore they change with each site that reports.

**Test.** `LostDeclarationsTest.aControllerThatLaggedOverAChangeOfKeysRefusesNoSiteOnceItHasCaughtUp`, seen failing.

**Cost.** One more dial. While the controller still lags, it still gives that refusal.
