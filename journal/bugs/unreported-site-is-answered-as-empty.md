# `why` and `whatif` answer for an unreported site as if it were empty

**Found by** the tester `steward`, a model, as steward-2. This is its report. **The bug is open, and CI has no test of it.** Its script is in `journal/unlanded/steward`.

- **Harm:** wrong answer. `why 1` says "viewer 1 is not admitted or remembered at any site" (404) of a viewer that is admitted. `whatif 0 3` says "No viewer would be moved", exit 0 and no caveat, and that cut parks 2 of 3. `whatif --at` likewise misses a planned cut that the site holds, and `channel --reserve --dry-run` says the same. `GET /v1/sites/0/priorities` lists no override, unmarked, though the site holds one. (`budgets` and `ports` do say "unknown".)
- **Promise:** S1, O1, H17; the product's own alarm says "the viewers there are unknown".
- **Takes:** a restore, and a site that has yet to report.
- **Cause:** `ViewerCalls.missing` counts only shards without a quorum as unsure. `Replanner.impact` and `PriorityCalls.list` never look at whether the site is unreported.
- **Script:** `unreported-site-is-answered-as-empty.py`. 1 of 1, and once more in `p1.py`; the control (a restart) passes, 1 of 1.
