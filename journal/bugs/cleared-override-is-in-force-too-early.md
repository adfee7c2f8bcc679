# A cleared override is called `in_force` before the ledger follows

**Found by** the independent check, in its part `standbys`: 5 of 647 overrides in one run, and 3 of 570 in another.

**How it shows.** In the three cases that we traced, an override was cleared while the forwarder was down or the owner was paused. The answer was `in_force`, and the ledger kept the override's priority for up to 2 s more.

**Cause.** In 0.4.0 a `DELETE` had no state. It now waits until the site has the change, but not for the viewer's priority, since only the site knows the ticket. The manual says that this follows "a moment later". The check asks what it asks of any `in_force`, and we left it so.

**A lead.** The agent could report the version of its keys as applied only once no member is due another priority under it.

**Test.** None in CI, whose short run plays no overrides. `tools/outside-check/run.py --part standbys` shows it.

**How it ended.** Moving the planner to the site was expected to end this, and did not, since overrides still travel with the keys. The lead would have let one viewer that cannot be ranked anew, as on a removed channel, keep every call at its site pending.
So the owner's summary lists the members that are *misranked* under the keys that it names, and the controllers take the keys' version only from a summary. `PriorityChangeTest`, `SiteQueriesTest` and `PriorityCallsTest` each test one hop.
