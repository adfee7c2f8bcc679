# The redundancy alert named the healthy controllers too

**Found by** the `operator` tester, a model. With controller 2 cut off and still scraped, `TiercastLostRedundancy` fired for all three. Its runbook says to restart or replace the one that is named.

**Cause.** The rule took the worst of all controllers' views, and one that is cut off hears nobody.

**Fix.** It believes only the controllers with the fewest unserved shards. The tester proposed those with none, but then the alert would fall silent when two controllers are down, and name nobody when it matters most.

**Test.** The last case of `alerts-test.yaml`. **Cost.** None. When all controllers are apart it still names them all, beside `TiercastNoQuorum`.
