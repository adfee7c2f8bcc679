# Counts beside each step

## The problem

A controller is to store a site's steps without applying them. But it reads the site's ledger in some fifty places: to judge a declaration, to pace writes, for overviews and alarms, and for the history's look each second. None of those needs a viewer.

## The options

| Option | For | Against |
|---|---|---|
| The owner logs its facts every few seconds, as the design first had it | No bytes on most steps | Counts would trail the delivered version, so every overview's answer would change. An idle site would need a timer and a write. |
| Counts in the summary alone | Nothing is logged | A restarted controller could say nothing of a site that is cut off. |
| **Counts beside each step** | They are exact at every version, and a void takes them back with its step. | About 17 bytes on each step, by my count |

`StepCounts` has the load, and the numbers of viewers, parked and rationed viewers, and groups. The budget, the owner, the catalog's version and the hold are in the steps already. `SiteFacts.after` follows all of that without a ledger.

## The oracle

For now each replica still applies the step, takes its `SiteFacts` from that ledger, and compares them with what `SiteFacts.after` makes of the step alone. A difference sets `miscounted` in the receipt and is logged. The simulation and the chain's fuzzer fail on it, and neither has found one.

It does not refuse the step. A ledger that was loaded from a snapshot can differ from a live one in who is rationed, if no planner has saved a hold, and then replicas would disagree on what is stored.

## What it costs

One replica applied channel changes at 3,000 sites of 667 viewers, without links, Raft or disk (`FoldCost.java`). There were three runs of each, side by side.

| | µs for a change | Garbage, bytes | Live heap, MB |
|---|---|---|---|
| 0.7.0 | 6.2, 6.5, 6.8 | 2,280 | 852 to 864 |
| With counts and their check | 6.3, 7.3, 7.3 | 2,656 | 860 to 868 |

So this stage alone makes applying a record some 7% slower, and gains nothing until the ledgers go. [The blind store](blind-store.md) takes that step. Queries for one site or viewer, the stories, and the counts of refused and dark viewers still read a ledger.
