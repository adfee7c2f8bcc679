# Version 0.3.0 at full peak

[The manual](published-for-0.5.0.md#speed) has the method and the headline. This note has every run, and what we could and could not learn from them.
The new build is `2000236a` and the old one `d211962`. Each is judged by its own checker, and the old one's is milder. The fixes that followed `2000236a` were not timed.

## The machines

We wanted 24 site machines and could get 18, of which about half ran at half speed. Each carried 167 sites, their viewers and another machine's standby, on 4 cores.
That is about 2.6 cores busy in calm, so a takeover, which doubles one machine's work, overloads it. Simulation campaigns ran on other machines of the same farm meanwhile.

## Twelve storms, with a controller killed, paused or isolated

The runs are in the order in which they ran. Times are p50 / p99 / max in ms.

| Build | Link cuts | Operator's cuts | Uplink over budget, p99 | Joins | Cold start, s | `priority` |
|---|---|---|---|---|---|---|
| New | 18 / 77 / 322 | 34 / 147 / 506 | 107 | 20 / 1,073 / 2,097 | 49 | 1 |
| Old | 73 / 1,280 / 1,763 | 70 / 1,521 / 1,679 | 1,261 | 19 / 994 / 2,388 | 38 | 5 |
| New | 16 / 99 / 856 | 33 / 154 / 908 | 127 | 23 / 1,189 / 4,383 | 35 | 0 |
| Old | 75 / 1,673 / 1,776 | 201 / 1,588 / 1,649 | 1,589 | 21 / 1,229 / 2,566 | 34 | 0 |
| New | 20 / 80 / 540 | 35 / 166 / 579 | 94 | 24 / 1,164 / 4,121 | 52 | 3 |
| Old | 78 / 1,365 / 2,053 | 88 / 1,235 / 1,580 | 1,291 | 21 / 1,038 / 2,378 | 38 | 3 |

**The slow storms of 0.2.0 are explained.** They are the second, fifth, eighth and eleventh of every run, and in each a controller is paused 6 s after another was killed.
The restarted one does not vote until it has caught up, so no majority exists until the pause ends, 1 s later. We had guessed at compilation and at the collector.
The fallback takes cuts off that path. Joins are still on it, which is their p99 of a second in both builds.

Without those four storms, the old build's p99 was 88 to 430 ms for each storm, with a median of 121. The new build's was 51 to 174 for the same storms, with a median of 78.
So the gain is about four times at the median, more than ten times when a majority is briefly lost, and otherwise only one and a half times at p99.

**The first storm is still slow:** 157 to 174 ms, against 127 to 240. The drills cured that on a quiet machine, but not here. We did not find out why.
It is an operator's cut, and comes 5 s after a cold start that has kept every core busy.

**The new build costs more.** The nodes used 34.7 and 35.4 cores in the first two runs, against 32.1 and 33.5, and nearly all of the difference is in the agents.
Its cold start was slower in all three pairs, and it left 0.5 to 0.8% of reports unread.

## Runs that overloaded the machines

These are single runs. In each, the lab's own viewers ran late, so they show how the builds fail and not how quick they are.

| Case | Build | Time-to-fit | Joins | Sites that changed agent | Lab's lag, p99 | `priority` |
|---|---|---|---|---|---|---|
| Each cut site has a lane to itself (`--lanes 4`; eight link cuts, controllers paused) | New | 38 / 239 / 554 | 29 / 1,008 / 4,489 | 306, all needless | 279 | 19 |
| | Old | 103 / 210 / 639 | 26 / 186 / 1,186 | 166, all needless | 35 | 2,011 |
| An agent is killed, paused or gone (six storms, 10 s apart) | New | 47 / 527 / 1,419 | 36 / 13,632 / 41,222 | 1,290 | 4,518 | 21 |
| | Old | 57 / 1,367 / 3,105 | 29 / 12,321 / 40,796 | 1,167 | 4,870 | 7,562 |
| All 3,000 sites are cut to half at once | New | 578 / 2,057 / 3,336 | 57 / 12,894 / 29,458 | 599, all needless | 10,830 | 11, and 56 of `durable` |
| | Old | 900 / 3,836 / 7,254 | 34 / 9,044 / 27,820 | 249, all needless | 8,024 | 11,645, and 4 of `budget` |

More lanes made things worse, since four lanes in each of four processes compete for four cores. We therefore have no fair figure for a site with an agent of its own at full peak.
[The stage times](site-fallback.md#where-the-time-goes) suggest 5 to 9 ms.

The new build made sites change controller with no cause: 2,500 times in the run with failing agents, and 10,500 when all sites were cut. The old one never did.
We think that thousands of mends at once starve the controllers' heartbeats, but have not shown it. The `durable` findings that were shown are fallbacks that took over 5 s to reach the ledger.
An earlier run of that case, on a build of an hour before, gave 400 / 1,195 with no breach.

## Loss

One run of the new build had 30% loss each way between sites and controllers, from the end of its cold start. Eight link storms, with no other fault, gave 23 / 118 / 877, and all 480 sites fell back.
No site changed agent or controller. Joins took 142 / 1,572 / 5,669. It broke `priority` 27 times, and one that was shown is a raise that came 11 s after there was room. The old build was not run.

## The findings of `priority`

In the twelve-storm runs, all that were shown came in the cold start, in both builds. Most are a viewer that `max_groups` moved down, although a higher open tier suited its reports.
We read two. In one the planner had no link state for the viewer. In the other the viewer was held down for 24 s where the checker allowed 12.
The rest were not traced, and are listed among [the open findings](findings-of-0.4.0.md).
