# The site writes its records

**Problem.** In 0.5.0 the controllers plan every decision from digests, a site plans cuts as well, and mends reconcile the two. A wide shortage is what the product is for, and it is what overloads the controllers.
With two million viewers on separate machines, every link halved and a burst of channel changes, three controllers of 8 cores refused 23% of requests and 9.6% of critical ones. Curing the worst feedback loop left 16%.
At a fifth of that size on controllers of one core, two runs had 983 and 1,382 `priority` findings. So overload changed answers, and did not merely delay them.

## The options

These figures are from throwaway trials on 0.5.0, mostly single runs, with three controllers of 4 cores and 3,000 synthetic sites. The two stores had their disks in memory and kept no ledgers, so the real thing will gain less.

| | 0.5.0 | Controllers only store, on Raft | Controllers only store, in two of three logs |
|---|---|---|---|
| Joins' p99 in calm, ms; cores | 8.9; 3.4 | 7.7; 1.5 | 3.9; 1.9 |
| All sites cut, and 84,000 changes a second | 4,293, with half refused | 13, without the planning | not run |
| A link for each site, in the burst; cores | 159; 9.4 | 8; 4.5 | 79; 7.2 |
| Serves after a restart, s | 6.5 to 9.8 | 1.6 to 2.4 | not run |

In that shortage, planning, digests and requests took 7.0 of the controllers' 11.3 cores. The same planning takes at most 2% of one core at a site of 667.

- **Bigger controllers** move the knee, which was at about 30,000 changes a second under a binding budget. They leave two planners and their mends.
- **Logs without Raft** lost. Raft would stay for the settings, declarations and records would have no common order, and most of their lead was the 5 ms beat.
- **[The site as sequencer](site-as-sequencer.md)** lost earlier (`8f80a8b`), because controllers still planned, so everything took two round trips. With the planner at the site, a join takes one.
- **The owner plans, and Raft stores,** was chosen. [The internals](../docs/internals/chain.md) have the rules.

The rules were written first, as pure code with both sides in one package, so that a fuzzer runs the very classes that the nodes will. `InstallValidator` moved to `core` for the same reason.

## Where the code left the first design

| The design said | The code does | Why |
|---|---|---|
| A revision holds the uplink and TV's share. | It holds only declarations. The replica's limit is the step's own budget with the newest declarations put in. | A site now puts off a smaller uplink that would park someone, and only its ledger knows by how much. My first version had them in the revision; a site that put a change off would have failed the check for ever. Owner and replica now use one function, so they cannot disagree. |
| The owner opens again if a confirmed leader's newest version is below an acknowledged one. | The append names the acknowledged version, and the replica answers `HISTORY_LOST`. | Receipts overtake each other. The replica judges in the log's order, and needs no notion of a confirmed leader. |
| A `clock_id` is never granted twice. | A claim names the epoch that it replaces. | A late copy is then harmless without a list of old ids. An agent that does not know the epoch pays one more round trip. |
| A refill is marked only if the site has had a standby. | Every refill is marked. | The mark then means one thing to a successor. A lone owner still cuts, on its own knowledge. |
| Nothing. | The owner writes a record straight after an opening on a marked table. | A forwarder of 0.5.0 clears the mark only for a record. At a quiet site the standby could otherwise not cut for hours. |
| An owner that sees a fallback opens again. | Its installs are also marked `chained`. | The forwarder takes records that renumber every fallen viewer. An owner that wakes can so raise a viewer from the standby's cut to its own, unmeasured, before it has seen the fallback. Without the mark, 4 of 500 seeds fail, and so does the model. |
| A link that closes is no reason to void. | It ends the tenure. | Resuming needs a second way to settle installs. An opening costs a snapshot, and the link is local. |
| A cut that has ended is voided. | So is one that is over a tenth too deep, and each void waits for the last one's receipt. | Voiding at every change of the reading starves a slow path, and uses a cut-off site's versions up. |
| After two voids for age, plan without measurements. | Only the requests that wait at that moment are. | Later records stand behind them, so their expiry voids nothing of theirs. No state has to be ended. |

An opening takes declarations from no site. After a loss of history the grant only lifts the revision above the site's, so a restore has to merge them by itself, on the strength of the seals.

**Considered and left out.** A refill could leap 64 versions, so that a site with a standby may cut between its forwarder's restart and the next quorum. The table would then have a version that no log has, which every checker would need an exception for.
It takes a restart, a lost quorum and a cut at once. The agent can instead rule a standby out when it has seen none on the roster until the restart.

## What the checks found

- **The fuzzer, in the rules.** A standby told viewers of an early cut that was on no disk, because `Applied` says nothing of the forwarder's disk: 14 of the first 200 seeds. It now reads the table before it tells of an early cut.
- **The fuzzer, in the planner of 0.5.0.** In 3 of 12,500 seeds, a `critical` and a `premium` viewer stayed on the lowest tier of an ample budget for good. They shared a channel's only group, so they could rise only together, which waits for the last wave. The early wave's review denied nobody uplink, so none followed.
  I first took it for a fault of the judge's patience. A review under a hold now always brings another. The oracle had missed it, since neither viewer could rise alone.
- **The planner's fuzzer with voids** found nothing wrong with voids. One finding in its first 1,500 seeds was the oracle's, which let a voided leave end a viewer's silence.
  Seven in the next 6,000 were a fault of 0.5.0: room stayed kept for a refused viewer that had left without ever being admitted. Only a request that is planned again had made a stranger leave.
- **Campaigns** of the chain's fuzzer, on fresh seeds: 20,000 of the default mix and 4,000 of each other had two findings, both the model agent's, which wrote to a link that it had not yet heard of. As many again, after that was mended, had none.
- **The model** holds in 0.6 to 13 million states for each of six sets of bounds, and finds 14 planted bugs. Two were not found at first: a refill bypassed the assertions, and the standby's cut was too shallow to show a raise.

## What a second reader found

A model that had not written the rules found ten faults by reading, each with a failing test. None lost an admission or used a version twice, and 72,000 seeds had shown none of them, since the fuzzer had no shares, no lost history and only small numbers.

- A smaller `tv_share` deadlocked a monitored site. The replica scaled the reading and the owner did not, so "one function" above had been a wrong claim: the owner added its reading after it.
- After a loss of history a new declaration could get the site's own revision, and be called in force untaken. Every grant now makes a revision.
- An opening dropped the last 200 ms of delivered records from history, and a device's name of 65 to 100 characters was unfit.
- A bad site had four ways to cost a replica gigabytes or seconds. One used a parent in the middle of the tail. Such a parent is always delivered, so it now becomes the base, and the code that replayed half a tail is gone.
- An opening from a 0.5.0 forwarder's table lost the tickets' issue times, so beside one the grant now always brings the log. And a restarted forwarder took an opening for a restore, and dropped a silent monitor's higher reading.

## Do the tests bite?

I took 39 conditions out of the rules, one at a time, and ran the scripted tests and 500 seeds against each.

| Caught by | At first | After seven more tests and one changed |
|---|---|---|
| The scripted tests | 30 | 38 |
| The fuzzer | 18 | 18 |
| Neither | 7 | 0 |

The fuzzer misses what needs three or four faults in one order, such as a replaced owner's refill, and whatever only costs time. Random seeds alone would have been poor evidence for this design.
