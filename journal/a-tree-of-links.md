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

## The ledger

`Budget.links` has each link's entry and **a whole `Budget` of its own**. So the rules of shares, declarations and monitors' readings hold for a link as they are, and the tree gets into openings, fallbacks and the forwarder's table with no new plumbing.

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

For a parked viewer, all fall to their lowest and lower priorities to the slate. The planner tries more than that, and a test counts how often any other way would have helped. That reading of promise 4 was adopted, since no planner could keep the general one in milliseconds.

Cutting a branch can lower a viewer on another, when the ring has no room for both tiers. That goes by priority, and loses no packet.

### Rated ports and shared lines (not folded in)

`LineLimits` keeps both rated ports (`port_mbps`) and measured lines, and it binds behind links as it does on a flat site. The plan was to make `port_mbps` shorthand for links, so that a stated rate is always a link and a measured one always a line.

It was not done, and **a stated rate can so be written in two ways.** The reason is what it would do to networks that have `port_mbps` today. Each such site would move to the tree's planner, whose channel change costs 0.3 to 1 ms in place of 32 µs, which has no damping for surfers, and which stops at 25,000 viewers and 1,024 links. Patterns such as `pon*` would also need the owner to add links as viewers come.
Fold them once the tree's planner has those two, and is near the flat one's speed.

## Cuts, controllers and formats

Every comparison of a load with a limit in `core.chain` is now made on every link (`LinkKbps`). A record is a cut if its budget is below the load on any link, so a branch's cut is early, or a standby's fallback, under the same lease.
One rule is new. A stored cut is installed even if the limit has sunk since, but not if it *adds* to a link that has.

A tree's cut has a change for each viewer. Rules for cohorts would need a column for the link.

Controllers still parse no row. A step's counts list the loads of the links that it changes, which is at most a dozen numbers for a request, and all of them if it has a budget. A replica keeps the vector with each step's facts. It checks that the numbers are possible and within the step's own budget, and that no step but a cut is above what is declared for any link.
Listing only the links with declarations would not do, since the owner may not have heard of one yet.

All formats only gain fields (numbers 150 and 151), and a site without links writes none of them. An older forwarder would keep a tree and not check it, and an older agent would ignore it, so a site with links needs the next site protocol.

A site without links has no `LinkLoads` and never enters `core.plan.tree`. It pays a null check for each change, and a few small objects for each step.

## Declarations and readings by link

| For declarations | Verdict |
|---|---|
| A map of `DeclaredBudget`s by link | Built first, as far as the chain. Holding, answering, sealing, handing back, joining after a restore, expiring, planning, backups and the audit trail each work on one list, and would each have needed the link's name. The first attempt's worst bugs were in just those. |
| **One more source of the site**, named `operator on east` (`LinkSources`) | Chosen. None of those classes has a rule for links, and the seal covers the link because it covers the name. Only a ledger's budget sorts the list by link (`LinkBudgets`). |

The first attempt also used odd names, and nothing could withdraw them. Here the API maps both ways, and a withdrawal is taken even for a link that has gone. Such declarations stay in the budget (`for_absent_links`), so they are listed, backed up and handed back, and bind again if the name returns.
The price is that all links share the site's 64 live declarations and 64 pushed readings. A planned share of a link is reckoned once, and does not follow a later change of its rate.

A monitor's reading is the opposite case. What the forwarder and the agent remember of it is one figure with its history, so each link that has been read gets its own `SiteReadings` and `SiteLink`, under its own part of the budget (`BranchReadings`, `SiteLinks`).
A forwarder refuses a monitor of a link that its table lacks, unless that table may be from an old disk.

The history gets an event for each change of a link's budget, and blames lowered time on the shortest link (`small_link`, if that has its normal budget). It has no series for a link, and does not know which link a viewer was behind: either would be a new column in files that older ones must be read beside.

## Homes behind an access node

A row's port `east0/olt1/home17` begins with the bridge's port, and `igmp_address` tells the homes there apart. The column is not called `address`, since subscribers' exports have postal ones.
There is no column for VLANs. A node that translates them keeps the box's address. One that does not needs a copy of the video in each, so the VLAN's interface is that home's port, as before.

The relay sends one stream for each port and channel (`AccessNode`). Each home keeps its `BoxLine`, with its rows, sessions and timers, so it has its own `why`.

- **Queries are the node's.** One from each home would be answered by all the others. I first sent none after a home's last leave, as its hosts are known. But a switch without fast leave prunes only after an unanswered query, so it now gets them, at most four a second for a group.
- **A line without `line_mbps` counts as ample.** Trials raise each viewer at its own time, so hundreds on one stream would never agree, and the relay cannot see loss beyond the node anyway. For the same reason one home's RTCP lowers nobody.
- **The stream plays the lowest tier that any of its boxes has.** That is within every link's charge while assignments arrive one by one, and at a site without links, whose planner does not know of sharing.

**A link pays for copies, not groups** (`Copies`). The first design charged a tier once. But a box's stream has another address than the tier, so a box and a Tiercast client on one tier are two copies, and each phone or box with its own port is one more.

| To plan boxes together | Verdict |
|---|---|
| A limit of one group for each channel, enforced like `max_groups` | The first design. It repairs after the fact, so a step on one PON would be priced without its harm on the next. Not built. |
| One cohort for the whole stream | A cohort has one last link, one priority and one wish, and a stream has many of each. |
| **Cohorts that move together** (`SharedStream`) | Chosen. A move takes the mates along, a step's harm counts them, and their options are the common ones. |

Parking does not take the mates along. Only parking them all could be enforced, and then a PON that is down would blank its channels on every other. So a parked or refused box goes on getting a stream that a neighbour has, and `why` says so.
For the same reason a newcomer whose line or link cannot carry the stream lowers it for all, whatever their priorities: refusing it would leave it the stream, and its PON overfull. A newcomer without a measurement leaves the stream as it is.

`tools/boxes/many_homes.py` plays 2,000 boxes behind a snooping Linux bridge with two PONs, on real nodes and three cores. Each had its own `why`, and each of 8 channels one stream, through a slow line, a PON's cut and the relay's death. Its boxes are scripted, and decode nothing.

## Measurements

**Time**, of the first planner. `TreeBenchmark`: 16 branches, 10,000 viewers, the built-in catalog and one audience. These are one thread's CPU times in a warm JVM with its default collector, 100 rounds each, on a busy shared host. They leave out the wire, the forwarder's disk and telling viewers.

| Cut | Plan, p50 and p99, ms | Apply to one ledger, p50, ms | Moves | Record, KB |
|---|---|---|---|---|
| A branch to 30% | 4.5, 5.5 | 0.4 | 335 | 7 |
| The ring to 70% | 4.4, 5.7 | 0.7 | 928 | 20 |
| The ring to 30% | 8.4, 12.3 | 1.7 | 3,338 | 73 |
| The ring to 3% | 13.2, 16.8 | 3.8 | 9,453 | 197 |

An earlier run had 11.3 ms for the ring to 30% and 11.3 for 3%, and its first, colder pass had a p99 of 29 ms. Between the two, channels began to cache which levels they owe, but single runs on this host cannot show what that gained.
The owner and the forwarder each apply the record, so **a deep cut of the ring misses the goal of 15 ms**, and a cut to 30% is near it. Reading the table in takes about 4 ms of every cut. Before the cache, a profile gave 40% to `TreeRaising.restore` and 25% to shedding.

A channel change took 0.3 to 0.5 ms at p50 and up to 2.3 ms at p99, where a flat site of 5,000 is documented at 32 µs. A review took 2 to 4 ms, and up to 15.

**Time, with copies and the checker's mends.** The same ring on three fresh audiences, 100 warm rounds each, in memory, with 4.5% of the host's time stolen. Each cell has the range over the three.

| Cut | Plan, p50, ms | Plan, p99, ms | Apply to one ledger, p50, ms |
|---|---|---|---|
| A branch to 30% | 4.8-5.4 | 7.9-9.3 | 0.4-0.5 |
| The ring to 70% | 5.6-6.3 | 9.2-13.7 | 0.8-0.9 |
| The ring to 30% | 12.4-13.3 | 17.3-26.6 | 2.2-2.3 |
| The ring to 3% | 12.2-13.6 | 21.5-26.0 | 4.1-4.6 |

So a branch's cut and a mild one of the ring fit 15 ms before the wire and the disk, and **a cut of the ring to 30% or less does not.** The two tables were not timed in turn, so they do not show what the mends cost.
A profile gives a third to `TreeRaising.restore`, mostly for listing steps that the uplink has no room for, and a fifth to shedding. Nothing has been tried against either.

**A site without links**, by `SiteSizeBenchmark` at 667 viewers, old and new in turn on three seeds. The decisions were the same. A channel change's mean was 9.4, 8.6 and 8.7 µs before and 7.1, 9.0 and 9.7 after with ample room, and 29.8, 26.9 and 27.5 against 27.9, 29.0 and 28.8 at half of the need.
Two seeds of three were slower, by less than the runs differ among themselves. The chain and the controllers were not timed by themselves.

**Against CP-SAT**, likewise. `TreeOptimalityTest`, 40 seeds each: three branches, 100 viewers and 30 channels, 30 s after cuts to between 30 and 90% of the load.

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

### The checker on every link

The checker's rules by link were written from the promises, before their author had read the planner. Its budget rules run once for each link. Its rules about taken room need only a lower bound on one link, so they run on each link too.
Whether a better tier *fits* needs one plan for all links, which `GivingWay` makes as the promise words it. `BranchesTest` plants faults beside the right deeds. The mix `tree` gives other mixes' sites trees of one to three levels, and aims most of their cuts at links.

| Fresh seeds | Failed | Then mended |
|---|---|---|
| 1-100 | 8 | A request sat on an open higher tier that took a claim's room on its branch. Claims were counted with the asker's old group gone, so it was refused for room that nobody could use. Floors ignored devices' own lowest tiers. Rides took a branch's room. |
| 101-400 | 17 | Claims named tiers above the goal, and too little for a viewer that would move alone. A ride counted as an entitlement. `joins_may_park` was ignored. The greedy fit missed room under `max_groups`, so `GiveWay` now tries the promise's own way last. |
| 2001-2450 | 8 | Without last resorts, a weak link parked somebody where devices have different lowest tiers. |
| 3001-3400 | 2 | Another viewer's ride hid what a request took of a refused one's room. A join parked past such a refusal. |
| 4001-4400, 5001-5450 and about 340 from 6001 | 7 | A ride was free because the asker had that tier on the link, and the asker then moved on. That mended three of these, and seed 276. It was taken out again, since it left viewers below their goals in seed 5 of `ChainFuzzTest`. |
| 7001-7200 | 3 | Nothing. All three are of `priority`, and 7083 passes without the last mend. |

That is about 2,650 seeds, where the goal was 5,000. One finding was the checker's own mistake: it summed floors over a way, where each link must be judged by itself. None broke `handoff` or `durable`. The findings of `priority` were [traced later](a-stricter-checker-for-trees.md). These were left, and their histories change with the code:

- In 2182, 2327, 5409 and 6177, a lower priority gains room that a higher one waits for. In 2337 a request is refused for claims that the checker finds too large.
- 5255 breaks `budget`. After a recovery from an old disk, a shard took 14 waiting declarations just before the new generation began. By reading, its revision overtook the site's, and the old owner took it. A cut that had been withdrawn then bound for good. That is [mended](bugs/withdrawn-cut-returns-in-a-recovery.md).
- 6333 breaks `budget` too. A link's reading of 0 stood for 7 s too long, since nothing was stored for 9 s after faults of all three controllers had ended. That is untraced.

Neither of those two seems to need a tree, but neither has been shown without one.
The mends came from the checker's author, so the later seeds are a less independent test than the first.

On 36 seeds of nine mixes without trees, the histories were byte for byte those of the code before, and so were the checker's counts.

`ExactSolver`'s model of a tree is right, by reading.

**Real video.** `tools/boxes/ring.py --shaped` puts ffmpeg, GStreamer and VLC behind two snooping switches, and shrinks the east's cable before Tiercast is told. In one run, the two homes in the west lost no picture through the east's cut and its failure.
An uplink of 3.1 Mbit/s had all five homes on two channels of 1.5 Mbit/s, which no half of it could carry. There the ring is the site's uplink, above the bridge.

## What is left

- Rated ports, above.
- `ring.py` and the guide run in CI. Two more tests on real processes have not passed five times, so they wait in [`unlanded/tree-tests.patch`](unlanded/tree-tests.patch). `TreeIT` has passed once. `ManyHomesIT` has not run, and its script has changed since its one run.
- A deep cut of a large ring misses 15 ms. The record has a row for each viewer, which both the owner and the forwarder check and apply. Rules for cohorts would need a column for the link and the copy.
- The tree's planner has no damping for surfers or restless sites, and no consolidation while there is room. Its reversals have not been counted. Reserves ignore the branches.
- A planned cut of a link gives no handoffs, so its moves cost what a sudden cut's do.
- An early cut of a branch that is planned on an old revision can add to the ring past a newer declaration, until the next cut.
- Loss is measured and fitted only on the uplink. A branch that shrinks with no reading is seen only by its viewers' own reports.
- Tiercast's own clients on different ports of the bridge are charged one copy on a link that has them all.
- A link's need is an estimate, which counts a shared stream as if its boxes could differ.
- Prometheus has no series by link.
