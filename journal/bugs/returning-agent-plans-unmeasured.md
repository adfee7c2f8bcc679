# An agent that regained its site planned before it had measured it

**Found by** the simulation, in one of 60 fresh seeds: `tiercast simulate --mix restore --seed 7200001`.

**How it showed.** A site was cut off, its owner restarted, and the cluster was restored. When the cut-off ended, that agent opened the site again. Its next record lowered a `critical` viewer from 800 to 400 kbit/s in a regrouping, though it could have shared a group of 4,500.

**Cause, as far as we traced it.** A print of each survey showed that only three viewers were measured at the opening, and the rest 0.4 s later. The planner protects an unmeasured viewer from nothing, as the design says. But these viewers had reported all along. A print of each report, by the `chain` fixer, a model, showed that they had gone to the standby, which stood in for the owner and briefed nobody. Waiting requests then took the room of viewers that the planner could not move up.

**Weighed, and not built.** Regrouping nobody for a while would hold up every request behind the first that needs it, for 3 to 5 s after each takeover in a shortage. Giving such a request the cheapest seat would put a higher priority below a lower one.
Leaving the site to the stand-in fails when that is still cut off, or when viewers are split between two agents.

**Fix.** While a site has no living owner, each agent [passes its reports](../passing-reports-on.md) to the others.

**Test.** `PassedReportsTest.anAgentThatRestartedInACutOffRegainsItsSiteWithTheStandInsReports`. The seed passes too.

The same campaign of 1,020 seeds had one other failure, `--mix tiers --seed 7200044`. There a forwarder returned on an old disk as its only agent died, 34 ms after a raise, and the opening took the raise back. That is the known loss of a site's last raises.
