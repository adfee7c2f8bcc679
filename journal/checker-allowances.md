# What the checker still allows, and why

A model that fixed nothing in the product went through the allowances. It kept the histories of 543 seeds of eight mixes, and judged them again with each allowance removed or narrowed. That costs seconds, where playing them takes minutes.
The narrower forms found no bug of the product. So few seeds miss rare cases, so an excuse with a real ground was tied to evidence of that ground, and not just deleted.

## Narrowed

| Before | Now |
|---|---|
| A moved viewer could go untold for 20 s after any fault of its agent, and always once it had asked to leave. | Only after such a fault, and only if it is leaving or three reports in a row are lost or late. A new agent cannot reach it then. |
| A cut-off site had to refuse nothing for 15 s after an agent's fault, and then had 3 s. | Only a request that ends with `AGENT_CHANGED` is excused, and the others get 2 s. |
| Its table could change for the whole cut-off after any fault of the site. | Only within 5 s of that fault. |
| For 10 s after a snapshot, any refusal was excused. | Room may be kept only for the requests of that time that were not admitted. |
| Any mend within a minute of a fault could deliver an expired lowering. | Only the first, and those within 5 s of it. |
| A record of over eight requests was judged by its net effect. | Orders are tried for as many as 131,072 tries allow. That is a limit of the checker's time. |
| On a flapping uplink, every change of the budget began the wait anew, even a wobble of 0.1%. | Only a fall of over 1% does. |

## Kept, by the promises' own words

- **A request made under an earlier agent stays pending at a cut-off site.** Default seed 58 fails without this. The earlier agent may have passed it on, and "a retry gets the same final answer and takes effect once".
- **A table changes just after a fault, at a cut-off site.** It "keeps its last committed assignments", and these were committed before the cut.
- **A mend behind a snapshot gives an undelivered request any tier.** "A join or channel change without one is the only guess", and this is that guess.
- **The first mend after a fault keeps an expired lowering.** The site may have installed it, and "no viewer goes above the tier in its last assignment that the site installed without a fresh measurement, in a mend or a restore either".
- **The last 1%.** A site "may leave up to 1% of the budget unspent rather than raise a viewer".
- **A viewer whose leave was refused is unmeasured**. The lab's leaver really sends no more reports, and "without a fresh measurement" its ceiling "is the present tier".
- **An admission that was never delivered may be refused**. Promise 1 is about "an acknowledged tier assignment". The viewer hears one final answer, and the outside check demands that the "refusal has a reason and no effect".
- **Times to recover.** A fault "may cost time, but never a right answer". The simulation passes with 5 s for the 8 s after an agent's fault, and with 2 s for the 4 s of a restarted agent. Both stay, since a real JVM must start in them. With 2 s for the 5 s after which a pending budget binds, default seed 48 fails just after a restore.

## Kept, as limits of the checker

- Records inside a snapshot cannot be judged, since the history does not hold them. Their net effect is.
- A viewer's ceiling is a lower bound from its last six reports. One whose reports are all late counts as unmeasured, so no raise of it is demanded. `SlowPathTest` covers that case.
- `PlantedBugTest` pauses the agents so that the lab sees the forgetful forwarder first. It tests the checker, which cannot report a table that nobody saw.
- `SlowSyncTest` allows a third sync for a request that a fallback overtook. No promise counts syncs.
- The lab's agents have the heap that [the manual](../docs/install.md) tells operators to give them.

## The rule of progress

`Progress` takes none of the excuses for holds, claims and kept room. It needs 129 s without a request, a fault or a real change of budget, so the new `steady` mix ends with that, after the default faults and up to three dips.

## Mixed codecs and renewals

The `codecs` mix puts some tiers in H.264, which is all that tablets then play. The `renewals` mix has viewers change to a new ticket, often just before their agent dies. A renewal keeps the priority, since the checker knows only one for each viewer.

`codecs` seed 78 was the checker's mistake. With `max_groups` 1, a refused tablet needed a second group, which the checker priced above any budget. Every later admission then seemed to take its room, at a site with half its budget free. Kept room is now measured in uplink alone.

## The rolling upgrade

`tools/rolling-upgrade.sh` drops late raises for 10 s after the restart of a site's node. All its sites share those nodes, and the checker gives a fault that it knows of its length plus 8 s. A viewer that stays low is reported again after that.
So this is no wider than the checker's own allowance, and it stays. We tried to see whether the script passes without it, but three cores were too few for its timetable.
