# A storm on all of a machine's cores

## The problem

At full size a machine of 4 cores has 50 sites, and when every link was halved its viewers held the cut after [117 ms at the median and 440 at p99](where-the-time-goes.md).
A model's earlier trial found the same at 33,000 viewers, and 0.7 to 1.1 s at 2% loss.

We reproduced it with 50 sites of 667 viewers: an agent of one lane, its standby, a forwarder of one thread and the lab's viewers on four cores, and one controller and the runner on two others.
Each run cuts all links to 50, 30 and 20% of need, which moves 12,000 to 17,000 viewers each time. Links were shared and data was in memory. The 32-core host had a load of 35 to 45 and reported no stolen time, yet equal runs differ by a third.

`perf` gave this CPU for the first 120 ms of one storm, on three cores. It slows what it samples.

| Thread | Work | ms |
|---|---|---|
| The lane | Planning 50 cuts, in turn | 22 |
| | Sending them, and applying each twice | 12 |
| | Finding and sealing the moves, which is mostly cache misses, before reading any confirmation | 24 |
| | Moving the sessions | 13 |
| | Summaries, reviews and other chores | 39 |
| Senders | A `sendto` for each move | 60 |
| The forwarder | Parsing, checking, logging and delivering. Its syncs took 3 more. | 33 |
| The standby | Following | 34 |
| Compilers | | 38 |

The lane was the queue: a site waited 20 ms to be planned, and then 55 ms for its confirmation to be read. Neither the disk nor cold code was the main cost, in runs whose rehearsals had ended.

## What we built

1. **`CutRounds`** gathers the sites that have heard of a cut, and a `Crew` of up to three threads plans them beside the lane. Only `FallbackPlanner` runs there, which reads one ledger and a catalog that never changes.
   The steward then takes its usual turn and uses the `CutDraft` if it is for the very same cut, so no rule has a second copy. The simulator's crew is the caller. A round runs before any confirmation is taken.
2. **The senders seal.** The lane only finds the moved viewers, 512 at a time so that the misses overlap, in the ledger that was delivered. Nothing is prepared during the sync any more, and the checks that tied prepared datagrams to a ledger are gone.
3. **`sendmmsg`** takes 32 datagrams. We did not time it by itself; in C it had [gained nothing](telling-in-a-burst.md), and here it spares Netty's conversion of each address.
4. **Planning waits for the senders** as it does for the forwarder, for 50 ms at most.
5. **A cut is repeated once without asking,** to all who have not confirmed 30 ms after it was sent, behind every first telling. Before, the repeat needed nine in ten to confirm within 50 ms, and otherwise came at 4,000 a second.

| p99 until viewers hold it, for the three cuts, ms | Before | After |
|---|---|---|
| 50 sites, in processes that are 45 s old at the first cut | 113, 78, 81; 105, 90, 68 | 51, 70, 60; 55, 99, 58 |
| The same with the forwarder's default of two threads | | 67, 45, 50 |
| In processes some 17 s younger, as [the quicker start](serving-first.md) allows | | 106, 85, 93; 91, 131, 61 |
| The last uplink fits, in a run's worst cut | 54; 54 | 37; 99. Younger: 61; 131 |
| 75 sites that lose 2% of their datagrams; the new build is younger | 518, 391, 475 | 145, 113, 103 |

Semicolons divide runs. In the cut of 99 ms the nodes' own stages had told everybody by 59 ms, and the lab saw the deliveries late, probably because real-time senders held every core. The cut of 131 looks alike.
The lab had held a forwarder to as many threads as its agent has lanes. Across machines it now leaves the default.

The repeat by itself, on three cores: the slowest viewer of each cut took 477, 534 and 444 ms without it, and 141, 163 and 104 with it, at the lab's usual loss of 0.2%.
It costs a real network only the lost datagrams. In the lab one thread plays all viewers and confirms some 300 ms late, so there it doubles the datagrams: the lab's lag at p99 went from 463 to 576 ms.

**It also doubles the lab's confirmations, and the agent's socket then dropped datagrams where the old build's dropped none:** 9,340 at 75 sites, and 266 in one of five runs at 50. `rmem_max` was 4 MiB, a quarter of what the manual asks for.
A repeat that asks for no confirmation would end that, but needs a new field that released clients would ignore.

[Sending the repeats from ordinary threads](unlanded/ordinary-repeats.patch) gave 64, 64, 45 and, younger, 101, 71, 62 at 50 sites, with no late dating. At 75 lossy sites it gave 194, 238 and 161 and dropped 42,000 datagrams, so it lost.

## What stands in the way

**The goals are missed: 50 ms at p99, 100 at 2% loss, and 12 for the last uplink.** The storm now keeps all four cores busy. Until the last uplink fits, the owner, the forwarder and the standby compute for about 100 ms, so 25 ms is the least with today's work.
The forwarder's third of that is on one thread, and shows as *sync*, since its answers queue behind its reading. Telling takes another 80 ms of CPU, of which 50 are the kernel's.
More threads cannot help. What is left is less work: a cheaper form of the rules, which are parsed and applied four times, and a multicast datagram for each cohort, which we did not build.

Most of the half second that requests seemed to wait is the lab's: its one thread of viewers ran 160 to 390 ms late at p99, while delivery took 22 to 118 ms.

## Wrong guesses

- We meant to prepare the datagrams on the crew as well. Finding a viewer was most of the cost, and moving its session needs the same memory, so doing both at once was simpler and cheaper.
- At first repeats had the rank of their size, and so overtook other sites' first tellings.
- We trusted `perf`, which at 5,000 samples a second took one of three cores. The old build bore that, with cuts of 84 to 141 ms. Two runs of the new one fell behind, with cuts of up to 540 ms, unread reports and one `priority` finding.
  On a full machine the repeats and their confirmations probably make things worse, which we did not separate. One run on four cores, with the quick compiler alone, had a cut of 304 ms while its heaps were growing.
