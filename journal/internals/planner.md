# The planner in detail

The planner chooses which tiers of each channel a site carries, and puts each viewer in one of them. It is a function from a
site's ledger, its fresh link states, some work (requests, a new budget) and the time, to the ledger's next record. It lives
in `core.plan`; [`tiercast plan`](../../docs/tables.md) runs it offline.

## What it minimises

A viewer's **options** are the tiers that its device can play, up to its link's [ceiling](link-filter.md); the lowest always is
one. Its **goal** is its priority's minimum [score](../../docs/quality-model.md), or its best option's score if that is lower. Its
**shortfall** is how far below the goal its tier scores. Within the budget and `max_groups`, a plan minimises, in order:

1. viewers parked, priority by priority;
2. the sum of squared shortfalls, priority by priority;
3. uplink;
4. moves.

The first two make eight numbers, called **levels**, which are compared in order. A group costs its rate once, so this is a
multiple-choice knapsack with one set of tiers per channel. A live site trails the optimum a little, to avoid moves.

## The idea

The planner separates two questions. **What is each viewer entitled to?** A viewer is entitled to the tier that it holds, or to its best
option if its link no longer carries that tier. It becomes entitled to more only when an *offer* grants it uplink. **Who gets what they are
entitled to?** A *fit* solves the knapsack, counting no tier as better for a viewer than the one that it is entitled to.

A fit is *maximal*: when it ends, no channel could do better at any level with uplink that is free or spent on later levels. Every step
below ends with a fit, and nothing edits a plan afterwards. So no record can lower a viewer for whom lowering a lower priority would have
made room. All waiting, for holds or for higher priorities, is a matter of when offers are made.

A viewer is *passed over* when it is below its goal, and it alone could have a better tier if only lower priorities were lowered and free
uplink were used. The uplink that such a viewer could use is its *claim*. A site may leave the last 1% of its budget unspent, but no
lower priority takes it from a claim.

## The kinds of record (`SitePlanner.plan`)

A viewer's ceiling comes from its link state. Without a fresh one it is the tier that the viewer holds, and the viewer has no other
protection. If the site's oldest measurement is over 4.85 s old, nobody's is fresh. A viewer that comes to a channel unmeasured has no ceiling.
While nobody is measured, an asker takes an open group if its channel may have no more.

A record is of the first of these kinds that has something to do. The leader plans the next on top of it at once, and puts them in one log entry.

1. **A refit** follows a cut, a mend, or a new catalog, device or policy. After a cut the fit starts from nothing, and `CoreSearch` proves the
   result as good as the optimum for a budget 1% smaller, or finds a better one.
2. **The usual case** (`AmplePlan`). While nobody waits for uplink and there is room for the dearest tier besides, each viewer that joins,
   changes channel or has a new link state is granted its goal, in an open group if there is one. Only this kind settles several requests.
3. **A resumption** gives the parked a picture in priority order, parking lower priorities for them if need be.
4. **A review** comes every 5 s while anything changes, and at once after a takeover. Viewers move into better open groups. Then each priority in
   turn is offered the uplink that is free or spent on lower ones (`UplinkOffer`), less 1% unless all can be served. If the site then uses over 1% more
   uplink than it needs, the channels that save most per move are regrouped (`Consolidation`), except around viewers placed in the last 5 to 10 s.
   Between reviews, a record of this kind only follows links down.
5. **One request** (`Admission`). It is admitted if its lowest tier fits with higher priorities where they are and all others on their lowest
   tiers, beside the room that is kept for higher priorities, and `max_groups` would not lower one of those. It is then made an offer; while its
   priority is short, that covers only steps worth as much per kbit/s as the last one denied in a review.
   If claims block the request, the record raises the claimants instead: first into the room less what the request needs, then into the rest.
   The next record admits it if it still fits. This overrides neither the uplink's hold nor a restless site's wait.

For a fit, `MenuSearch` lists each channel's sets of tiers from cheapest to best. `Knapsack` then goes level by level: each channel keeps what it
has if that still fits, and the step with the most gain per kbit/s is taken until none fits.

When a record expires on its way, the agent asks for a *mend*, which starts from [what viewers really hold](site.md#the-mend). An unmeasured
viewer gets no more than that, nor more than it was lowered to for its link. Viewers of a withdrawn channel, or with a device that can play none
of it, are parked until it returns or they change channel.

## Room that is kept

No offer and no admission gives a lower priority the room of these claims (`WaitingClaims`). A tier that could not fit anyway is no claim.
A draft in which a priority opens a group, and the claims above it no longer fit, is made again with no offers from that priority down (`OfferBar`).

| Kept for | How much | Until |
|---|---|---|
| A passed-over viewer | The rate of the best tier that it could have | It is raised |
| A viewer that was below its goal for budget when last measured, and has since had one fresh report at most | The same, as if its link had no limit | Its agent says that it has [lapsed](link-filter.md) |
| A request that was refused for budget | Its lowest tier, once for each channel | 10 s later, or when that viewer is admitted or leaves |

A link state that predates its viewer's last move is set aside until the next digest. The viewer claims nothing above its ceiling meanwhile.

Room that is kept after a refusal holds back only lower priorities' requests. It delays no raise and no resumption.

## When the budget comes back

A cut takes effect in the record that declares it. A rise resumes the parked at once, but raises nobody until it has lasted for the site's *hold*:

| The uplink | Hold |
|---|---|
| Has been steady | 2 s |
| Was cut again after a recovery | 30 s |
| Did that twice | 120 s |

Each site adds its own 0 to 4 s, though a steady uplink's further rises follow the first by 2 s. `critical` and `premium` viewers then go straight to their new tiers, and the others 3 s later.
Three minutes beyond the hold without a cut resets it. While the uplink keeps dipping, shallower dips are followed only if they
leave 1.5 times as much. A hold only delays moves up: lowering and refusing are always judged against the real budget.
A long hold therefore lets a raise spend only what is free.
Holds and refusals are saved in the ledger, so they outlast a change of leader or agent.

Room that viewers free is given out at the next review. A site is *restless* while over a seventh of its viewers have changed channel since the
last review, and its budget binds. Most room is then taken back within seconds, so a viewer is raised only once it has been passed over
for 7 s, or 10 s if it is `standard` or `basic`.

## Reasons

| Reason | The viewer was |
|---|---|
| `REQUESTED` | placed by its own join or channel change |
| `OWN_LINK`, `LOSS` | moved down or up for its bandwidth, or its loss |
| `TRIAL` | moved up to see whether its link carries the tier |
| `BUDGET` | lowered, parked or refused for lack of budget |
| `PRIORITY` | lowered, parked or refused to leave room for a higher priority |
| `RECOVERY` | raised or resumed because there is room again |
| `CONSOLIDATION` | moved to save uplink at no cost to its goal, to keep within `max_groups`, or up into a group that another viewer opened |
| `HOLD_DOWN` | left where it was, or put back on its last assignment, by a mend |
| `CATALOG` | moved by a change of ladder, address, device or policy |

A refusal for `BUDGET` or `PRIORITY` gives the kbit/s needed and free. Others are `UNKNOWN_CHANNEL`, `UNPLAYABLE` and
`SITE_FULL` (100,000 viewers).

## Checks and figures

`PriorityFuzzTest` plays small sites under random requests, budgets, links, silences, mends and takeovers. It judges every record against a
brute-force statement of the `priority` and `fresh` promises, and requires a planner that takes no short cut to decide the same. `-Dseeds=N -Dseed=FIRST`
plays other seeds, as does the main class `FuzzCampaign FIRST N [default|silence|rides]`. Its [results](../runs-of-0.2.0.md#the-simulations-results) are with those of the other checks.

`OptimalityTest` holds the planner against OR-Tools, for 50 to 5,000 viewers on built-in and random ladders. With ample budget
it uses exactly the least uplink. In shortage it is no worse than the optimum for a budget 1% smaller. `-Dseeds=N` runs more
cases. [Performance](../../docs/performance.md) has the live results.

```sh
JDK_JAVA_OPTIONS="-XX:+UseZGC -Xms2g -Xmx2g -XX:+AlwaysPreTouch -XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0" \
  ./mvnw -q -Dquick -pl core -am test -Dtest=PlannerBenchmark
```

One call, with its record built, going round 200,000 viewers' sites so that caches are cold. JDK 17 with a controller's collector
and compiler flags, on a 32-core AMD EPYC VM. Both versions ran at the same time on a busy machine, where medians differ by up to a half between runs.

| Work | Viewers at the site | p50, µs | p99, µs | Allocated, KB | p50 in 0.1.0 |
|---|---|---|---|---|---|
| A join | 667 | 2.6 | 33 | 2.8 | 1.9 |
| A channel change | 667 | 2.9 | 25 | 2.9 | 2.6 |
| A channel change at half of need | 667 | 111 | 311 | 44 | 40 |
| Planning after a digest that lists 20 viewers | 667 | 17 | 78 | 8.3 | 16 |
| A new leader's first look | 667 | 104 | 183 | 115 | 94 |
| 667 joins in one record | 667 | 513 | 846 | 570 | 451 |
| A review | 667 | 331 | 522 | 349 | 259 |
| A cut to 30% of need | 667 | 331 | 580 | 344 | 346 |
| | 5,000 | 1,683 | 2,024 | 1,680 | 1,960 |
| A cut to 3% of need | 667 | 587 | 1,166 | 420 | 393 |
| | 5,000 | 2,450 | 4,072 | 2,027 | 2,116 |

The slow joins are those that make a channel regroup. The built-in catalog's channels have few distinct ladders; when all 400 differ,
less is shared, and a cut takes about a third longer.

## Limits

- On a controller the search of step 4 stops after 4,000 steps and keeps the greedy plan; offline it stops after 20 million.
- Within one priority, uplink goes to new requests and to the best gains as it comes free; nobody is lowered just to raise an equal.
- A change of agent prolongs a silent viewer's claim by up to 5 s, or 15 s without a standby.
- While the budget binds, a request looks at all viewers of its two channels, which takes milliseconds at a site of 50,000.
- A tier is charged its catalog rate. Leave room for live peaks in the rate or in the site's TV share.
