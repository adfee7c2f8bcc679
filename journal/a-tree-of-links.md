# A tree of links inside one site

## The problem

A model that played an operator's engineer put two sites on one ring of 42 Mbit/s, both watching the same six channels (36 Mbit/s), and cut one site. Its lower tiers came on top of the other's higher ones,
and two viewers at the healthy site lost 98% of their pictures while it showed `ok`. Splitting the ring's budget between eight sites left 60% at their goal where all would have fitted. The same tester could not put homes behind an access node, since Tiercast wants a bridge port for each.

[The first attempt](taking-out-links-and-broadcasts.md) shared a link between owners by grants, and was taken out. So here **nothing is shared between owners.** A whole ring or hub is one site, with one owner, one ledger and one forwarder at its head, and its uplink has a tree of links below it.

One fact drives the design. On one link, a move down never costs more. On a tree it can: when a branch falls to a lower tier and another keeps the higher, the links above carry both.

## The configuration

```yaml
sites:
  - site: 7
    uplink_mbps: 10000            # the ring
    links:
      - {name: east, mbps: 2500}
      - {name: olt1, under: east, mbps: 1000, tv_share: 0.6, ports: [vlan101, vlan102]}
```

Links are a flat list with `under`, in any order, and are stored with each after its parent. Nesting would rule cycles out, but operators' inventories are tables, and the same five columns can later come from one.
A link's name is its identity within its site. Its declarations, readings and hold go by that name, wherever a change moves it.

| Refused, with its line | Limit | Why that limit |
|---|---|---|
| A cycle, or `under` an unknown link | | |
| A name twice, or a port behind two links | | A link's name is also a port of its own. |
| Too many links | 1,024 | The tree travels in each record that has a budget, at about 30 bytes a link. |
| Too deep | 6 below the uplink | Ring, branch, hub, node, card and PON. |
| Too many ports | 8,192 | Homes are inside ports, and are not listed. |
| A bad name or port | 32 printable characters, no space or star | As a ticket's port. |

A site with a tree refuses joins past 25,000 viewers as `SITE_FULL`. A snapshot keeps 924 KiB of ports, and a viewer without its port would be charged to the uplink alone.

A change never parks without leave (`LinkTerms`). A link that is new, moved or made too small keeps just what its viewers' lowest tiers need, and shrinks as they go. The first attempt lacked this (orders-7).

## Where a viewer is

A viewer's place follows from its ticket's port, which the ledger already keeps. Its last link is the one that names the port, or the nearest port around it: `olt1/pon3/home17` is behind `olt1`. With none, it hangs on the uplink.
So no record says where a viewer is, and a new tree places everyone anew. A newer ticket with a port behind another link is planned like a request that cannot be refused.

I considered a link's number in each change. It would lift the limit of 25,000, but a change of the tree would then have to rewrite every viewer, and the port and the number could disagree.

**Homes behind one bridge port** (not built). The ports table gains the columns `address` and `vlan`, and maps them to a port's name. The bridge's port is then the link that names it. Tiercast's own clients join their tiers through the access node, which copies them.
Plain boxes behind one snooping node share their channel's address, so they must share a tier. In the planner that is one more limit on a link, *one group for each channel among boxes*, which `TreeShedding.regroup` can enforce as it does `max_groups` on the uplink.
A box's cohort keeps its own ceiling and priority, so the shared tier fits the slowest line that is admitted, and `why` can name the home or the link that holds it down. Below its last port Tiercast enforces nothing: a box that joins another address gets it.

## The ledger

`Budget.links` has each link's entry and **a whole `Budget` of its own**. So sources, sequences, withdrawals, expiries, planned cuts, shares and monitors' readings hold for a link with no new rule, and the tree gets into openings, fallbacks and the forwarder's table with no new plumbing.
The first attempt stored a link's budget as a reading with an odd name, which nothing could withdraw (orders-17).

`LinkLoads` counts, for each link and group, the members whose last link it is and the links right under it that carry the group. A move stops climbing at the first link whose count stays above zero.
`LinkCheck` previews each record on an overlay, and rejects it if any link would be above its budget. Agents, forwarders and rebuilds all use that one check. A reserved tier is paid in advance on the uplink only.

## The planner

| Option | Verdict |
|---|---|
| Give `Rationing` a vector in place of its budget | Its menus rest on a channel's cost being one number and on stripping never costing more. Nearly every class of `ration` and `solve` would change, and flat sites would pay. |
| Cap and draft again, as for shared lines | It cannot park, refuse or keep room, and drafts once for each link that binds. |
| Prices on links, with an exact plan for each channel | About 100 sets of tiers for each link and channel, times some tens of rounds: by counting, far beyond 15 ms. It would still need a pass that restores priority. Not built. |
| **Local search with an undo log** | Chosen. Its smallest step is the very case of a passed-over viewer, so priority holds when no step is left. |

This is a second solver beside the flat one, which is the design's main cost. Only the solver is new (`core.plan.tree`). Options, freshness, shared lines, reasons, reviews and the record's writer are the flat planner's own `Draft`, `SiteHolds` and `RecordWriter`.

- **`TreeShedding`** fits links from the homes towards the uplink. A step takes one group off one link. It may add to the links above, whose turn is still to come, and never overfills one below. The latest level goes first, and then the least loss per kbit/s.
- **`TreeRaising`** gives one tier to one rank behind one link, and sheds only later levels for it. Each link has a *floor* for each level, kept from bit masks, which rules most steps out untried. A kbit/s is priced at one over the square of the link's room, so the tightest link decides.
- **A cut** (`TreeCut`) sheds, and then gives back up to the tiers that viewers held. It reads no measurement.
- **A request** (`TreeAdmission`) takes the cheapest tier on its way, lowering its own and lower priorities if need be, and is then made an offer. Its refusal names the link.
- **Claims** (`TreeClaims`) are found by making the higher priorities' raises without holds, noting what each link's floor gains, and undoing them.
- **`TreeSurvey`** keeps the plan between records, and reads again only the channels that have changed.
- **Holds** are by link (`LinkHolds`), so a flapping branch keeps no other waiting.

### Priority on a tree

Lowering a lower priority frees its branch and may cost the ring. With both full, whether *some* choice of lowerings makes room is a knapsack. So the promise names the way in which they give way:

> A viewer is passed over if it alone could have a better place, within every link's budget and `max_groups`, when on each link of its way that lacks room, from its own up, the lower priorities behind that link fall to the next tier that the link keeps anyway, or else to their lowest.

For a parked viewer, all fall to their lowest and lower priorities to the slate. The planner tries more than that, and a test counts how often any other way would have helped. **This is a new reading of promise 4, and needs a decision before it lands.**

Cutting a branch can lower a viewer on another, when the ring has no room for both tiers. That goes by priority, and loses no packet.

### Rated ports and shared lines

Today there are two mechanisms: the knapsack for the uplink, and `LineLimits` for both rated ports and lines. The end state also has two, divided by where a limit comes from.

- **A stated rate is a link.** `port_mbps` becomes shorthand for links. The owner adds one to the tree, under its port's link, in the record that admits the first viewer there. `LineRate.declared`, the rated half of `PortLines` and `SharedLine`, `Install.port_kbps` and the ports of `PortLoads` are then deleted. Rated ports gain what they lack today: cuts respect them, and lowest tiers cannot overfill them.
- **A measured rate is a line.** It is the tree's lowest level, and stays with the agent's filter and `LineLimits`, since it expires with its reports, may not park, and is in no record. Lines already bind behind links.

Until that stage, a rated port and a link are two ways to state a rate. That is the third mechanism that the design forbids, so no release may have links without it.

## Cuts, controllers and formats

Every comparison of a load with a limit in `core.chain` is now made on every link (`LinkKbps`). A record is a cut if its budget is below the load on any link, so a branch's cut is early, or a standby's fallback, under the same lease.
One rule is new. A stored cut is installed even if the limit has sunk since, but not if it *adds* to a link that has.

A tree's cut has a change for each viewer. Rules for cohorts would need a column for the link.

Controllers still parse no row. A step's counts list the loads of the links that it changes, which is at most a dozen numbers for a request, and all of them if it has a budget. A replica keeps the vector with each step's facts. It checks that the numbers are possible and within the step's own budget, and that no step but a cut is above what is declared for any link.
Listing only the links with declarations would not do, since the owner may not have heard of one yet. `DeclaredBudget.links` keeps each link's declarations under the site's one revision, so `in_force` means what it did.

All formats only gain fields (numbers 150 and 151), and a site without links writes none of them. An older forwarder would keep a tree and not check it, and an older agent would ignore it, so a site with links needs the next site protocol.

A site without links has no `LinkLoads` and never enters `core.plan.tree`. It pays a null check for each change, and a few small objects for each step. That has not been timed.

## By link, for operators (not built)

- `budget`, `budgets`, `whatif`, the API's calls and `monitor` take `--link NAME` beside the site. An unknown link is refused. A declaration for a link that has gone stays listed, binds again if the name returns, and `apply` warns of a rename that leaves one behind.
- `SiteRevisions`, `HeldDeclarations`, `LostDeclarations` and the audit work on one `Budget` of declarations. Each gets the link's name and uses `Declared.ofLink`. Seals must cover the name, and `TableTerms` must hand links' declarations back. The first attempt's worst finds were here.
- A monitor's reading names its link. The forwarder keeps readings by link and monitor, and `SiteWorld.withReading` applies them as the chain's model already does.
- `site` lists each link's budget, load, viewers and parked, and counts the viewers whose port is behind no link. `why` names the fullest link on the viewer's way. A preview is `TreeCut` on a copy of the ledger.
- The history keeps a series for each link from the steps' counts, and an event for each change of its budget. The console draws the tree.
- `Offline`, which gives a site's need and previews, knows only the uplink.

## Measurements

**Time.** `TreeBenchmark`: 16 branches, 10,000 viewers, the built-in catalog and one audience. These are one thread's CPU times in a warm JVM with its default collector, 100 rounds each, on a busy shared host. They leave out the wire, the forwarder's disk and telling viewers.

| Cut | Plan, p50 and p99, ms | Apply to one ledger, p50, ms | Moves | Record, KB |
|---|---|---|---|---|
| A branch to 30% | 4.5, 5.5 | 0.4 | 335 | 7 |
| The ring to 70% | 4.4, 5.7 | 0.7 | 928 | 20 |
| The ring to 30% | 8.4, 12.3 | 1.7 | 3,338 | 73 |
| The ring to 3% | 13.2, 16.8 | 3.8 | 9,453 | 197 |

An earlier run had 11.3 ms for the ring to 30% and 11.3 for 3%, and its first, colder pass had a p99 of 29 ms. Between the two, channels began to cache which levels they owe, but single runs on this host cannot show what that gained.
The owner and the forwarder each apply the record, so **a deep cut of the ring misses the goal of 15 ms**, and a cut to 30% is near it. Reading the table in takes about 4 ms of every cut. Before the cache, a profile gave 40% to `TreeRaising.restore` and 25% to shedding.

A channel change took 0.3 to 0.5 ms at p50 and up to 2.3 ms at p99, where a flat site of 5,000 is documented at 32 µs. A review took 2 to 4 ms, and up to 15.

**Against CP-SAT.** `TreeOptimalityTest`, 40 seeds each: three branches, 100 viewers and 30 channels, 30 s after cuts to between 30 and 90% of the load.

| Cut | Points of viewers at goal behind the optimum: mean, best, worst | Further mean shortfall: mean, worst |
|---|---|---|
| The ring | -0.3, -4, 4 | 0.000, 0.049 |
| Two branches | -0.5, -7, 5 | -0.002, 0.029 |
| Both | -0.7, -7, 6 | 0.004, 0.042 |

**The goal of 2 points is met on average, and missed by single sites.** A negative figure is no win: the optimum serves priorities in order and minimises squared shortfalls, so it can have fewer at goal. The test asserts only the means, and compares no single priority.
A ring of 8 branches and 5,336 viewers, cut to exactly its need, had 96.42% at goal where the flat optimum has 96.46%. The rest is `max_groups`.

**Fuzzing.** `TreeFuzzTest` judges every record against `TreeOracle`. 20,000 seeds passed after the first three mends below, and 400 after the last two. On trees of up to 8 viewers at rest, none of 15,316 below their goal could have gained by any other way of lowering lower priorities.
The fuzzer does not judge whether a lower priority takes room that a higher waits for. `ChainFuzzTest`'s new mix `TREE` passed its 300 seeds of faults.

`TreeSimulationTest` plays whole clusters whose branches are ample, so the checker judges the new planner by the uplink's promises. **2 of 60 seeds failed.** After the mends, the 13 seeds around those two passed, and the 60 were not run again.

| Found by | What went wrong | Mend |
|---|---|---|
| Fuzz seeds 2414 and 8215 | I took a move that harms nobody to be always safe. A higher priority rode into a group, which could then not be shed, and a request that fitted was refused. | What fails with rides is tried without. |
| Fuzz seed 4606 | Harm was netted within a level, so one viewer's gain hid its equal's loss to a lower priority's request. | Only losses count. |
| Simulated seed 24 | Claims kept too much. By reading, they were summed by rank, and counted a group twice. | One difference over all ranks |
| Simulated seed 36 | A lower priority took a claimant's room. By reading, that claim had lost to its equals. | The largest single step is kept too. |

Two in 60 suggests that more such cases remain.

## Stages

| | Stage | Needs | State |
|---|---|---|---|
| 1 | The file, the ledger and the planner | | Built |
| 2 | The chain: early cuts, fallbacks, counts, put-off changes, `Declared` by link | 1 | Built |
| 3 | Handoffs on every link, and branches in scenarios | 1 | Built |
| 4 | The checker's rules by link, with planted faults, by someone who did not write the planner. Then cuts of links in scenarios, and 5,000 seeds. | 3 | |
| 5 | Rated ports become links, and their old code goes | 1 | |
| 6 | Declarations and pushed readings by link: controller, restore, audit, API and command | 2 | |
| 7 | Monitors' readings by link: monitor, forwarder and agent | 2 | |
| 8 | `site`, `why`, previews, alarms, history and console by link | 2 | |
| 9 | The planner's gaps and speed, below | 1 | |
| 10 | Homes by address or VLAN, and boxes that share a tier | 5 | |
| 11 | Real video through snooping switches, the next site protocol, and the manual | all | |

Stages 1 to 3 change no answer for a network without links, and can land together, if `apply` refuses `links` until 4 to 7 have landed too. It does not refuse them yet.
Stages 4 to 9 can be built side by side by different people. Only 5 and 9 share files, and 6 and 8 both touch the API.

## What is done, and what is next

**Done:** stages 1 to 3. A network's file with `links` binds in a simulated cluster, from the controllers to the forwarder. Nothing has run on real processes. No operator or monitor can yet cut a link while it runs, except by applying a smaller rate: only the chain's model does.

**First:**

1. Run `spotless:apply`, the linters and all tests. Only `core` was linted, before its last change. The tests of `core` and `config` passed but for one, and 17 of the controller's 46 classes ran. The agent's did not, nor any on real processes.
   The one was `OpeningTest.ticketTermsSurviveAnOpeningFromAnOldForwardersTable`, since I had given every model viewer a port. Its mend (`ModelSite.namesPorts`) and the merge of main **have not been compiled.**
2. Have a second reader check `ChainJudge`, whose comparisons now go by link, and `ExactSolver`, which now takes a tree. No fault has been planted to prove `TreeOracle`.
3. Decide the reading of priority on a tree.
4. Time a flat site before and after, with `SiteSizeBenchmark` and a storm.

**Gaps in what is built:**

- The tree's planner ignores `joins_may_park`, and has no last resorts, no damping for surfers or restless sites, and no consolidation while there is room. Its reversals have not been counted.
- Rides up on the uplink are not held to a branch's claims or hold. Reserves ignore the branches.
- A standby's cut of a branch starts no hold, and `HiddenCuts` does not tell of it. A link that is put off raises no alarm.
- An early cut of a branch, planned on an old revision, can add to the ring past a newer declaration until the next cut. The promise of budget must say so, or the cut must take the lower of both.
- A link's budget that is withdrawn or lost with the controllers is not handed back, and no timer expires one (stage 6).
- A site that already has over 25,000 viewers can be given a tree. `apply` should refuse that.
- A refusal gives no `free_kbps`. `Declared.limitKbps` is now used only by tests.
- For speed: start a cut from the kept plan, read only the channels on a cut branch, and give rules for cohorts a link.
