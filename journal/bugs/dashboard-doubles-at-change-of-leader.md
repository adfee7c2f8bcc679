# The dashboard doubled viewers and budgets when a leader changed

**Found by** the `reports` tester, a model.

**How it showed.** It showed 20 viewers for 10, for 19 s.

**Cause.** The old leader's last scrape counted beside the new one's.

**Fix.** Panels take the maximum for each site or shard first. `channel_viewers` has a label `shard`.

**Test.** `PrometheusIT` gives the panels each series twice.

**Cost.** `channel_viewers` has a series for each shard, where it had one for each controller.
