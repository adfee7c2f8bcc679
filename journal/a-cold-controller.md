# A cold controller

**Problem.** After [the switch-over](the-switch-over.md#where-the-new-way-is-worse) an operator's cut took 1.1 to 2.6 s at p99 while controllers failed, and so did joins. The goals are 30 and 25 ms, and **both are still missed**.

**Decision.** A restarted controller leads nothing for 20 s if another can. If a peer fails while it loads, it pauses 100 ms between the turns that build its state, until that peer returns or counts as absent.
Together they about halved the p99 of joins.

## Where the time goes

I expected a wait in the protocol, since the worst storm was the one with an isolated controller and took about as long as the isolation. I found none.
A throwaway build logged each stage at 72 sites, on six crowded cores. As a controller was isolated, the call reached every live replica within 40 ms, and an agent sent its cut within about 5 ms of hearing of it.
All the rest, 60 to 380 ms, went on elections and commits.

The faults come 6 s apart, so the controller that was killed last is still starting. A healthy follower hides it. After the next fault every commit needs it, and those took 100 to 540 ms. It also won five shards half a second after it had loaded them.
In profiles of such young controllers the optimising compiler took 29 to 37% of the CPU, the quick one 6 to 12%, and the shards 20 to 24%.

## Method

Each run was `tools/failover_sweep.py mixed --storms 4 --every 6 --by operator --latest-ms 0 --sites 600 --round-trip-ms 0`, played with `--controller-cores 2` on a virtual machine of 32 cores that ran nothing else.
This is harsher than the switch-over's scenario, since the cut that comes 5 s after a restart is an operator's too. Times are p99 in ms, and a cut's is that of the worst storm.

| Three runs each, in turn | Before (`a5366a39`) | After (`5f74555c`'s change) |
|---|---|---|
| The cut | 3,000; 1,481; 946 | 1,209; 868; 629 |
| Joins | 4,293; 1,528; 803 | 930; 808; 479 |
| The longest join | 6,144; 3,234; 2,730 | 2,048; 3,267; 1,252 |
| The first restart listens after, s | 11.0; 8.5; 8.6 | 10.0; 9.5; 10.6 |

The cut and the joins were better in each pair, but the ranges overlap. The price is that loading takes up to as much longer as the peer is away, at most 5 s.

## What else was tried

These are single runs unless two are given, so they are only leads. Six more were disturbed by the host and are left out. One of those, on the build before all these changes, had 189 findings that were not traced.

| Trial | The cut | Joins | A restart listens after, s | Controllers' cores |
|---|---|---|---|---|
| The detector of 25 ms | 2,193 | 1,469 | 8.8 to 9.1 | 4.8 |
| [The patient one](patience-with-a-peer.md), as in all below | 1,418; 3,000 | 1,564; 9,118 | 8.9 to 12.1 | 4.8; 5.1 |
| A beat that stretches while entries are open (`100d6c58`) | 1,663 | 3,410 | 8.9 to 9.0 | 5.1 |
| That, and loading gives way | 1,165 | 927 | 10.7 to 13.5 | 5.2 |
| Those, and a cold controller does not lead | 963; 950 | 594; 575 | 9.6 to 11.4 | 5.0 |
| Those, and real-time threads for shards, links and the log (`100d6c58`) | 1,439 | 1,154 | 8.2 to 12.6 | 5.2 |
| Only the quick compiler | 1,027 | 719 | 5.1 to 5.7 | 4.0 |
| That, and only a later hand-back | 1,326 | 763 | 4.5 to 5.3 | 4.0 |
| That, and only the stretched beat | 871 | 357 | 4.5 to 5.3 | 4.0 |
| That, and only real-time threads | 667 | 350 | 4.4 to 5.7 | 4.1 |
| That and all three, under G1 | 739 | 299 | 3.6 to 3.7 | 3.7 |
| The same with both compilers, less inlining and the JVM's trap limits | 923 | 570 | 7.4 to 8.0 | 4.5 |

**The quick compiler alone nearly halves a restart, and I almost kept it.** With `-XX:TieredStopAtLevel=1`, the cut 11 s after a restart took 117 to 280 ms.
But `tools/controller-load.sh`, with 3,000 sites and controllers of four cores, then took 7.0 to 9.2 cores between bursts against 4.8 to 6.1, in two pairs of runs on a disturbed host. A controller runs for weeks, and would pay that in every burst.

## In calm

The first cut after a start is the slow one. Cuts of 12 sites took 51 to 79 ms at the median the first time, and 20 to 37 afterwards, on controllers that were still compiling.
The class-loading log showed protobuf building its descriptors on a shard's thread during that cut, only to hash a write. Avoiding that (`c6f8a319`) gave 65, 62 and 79 ms against 75, 51 and 75, so it was taken out again.

## What is left

- A restart listens after 8 to 11 s against the goal of 3. The lab starts it without the class archive. Profiles or code kept from an earlier run, as newer JDKs offer, were not tried, and nor was a rehearsal of the first cut.
- Snapshots were not made rarer. They took 1% of a saturated controller's CPU, and a restart already spends three times as much on the log as on them.
- An idle leader already proposes without waiting for the beat, and a leader's shards [already share a sync](sharing-a-commit.md). Syncs were not counted again, and the four shard threads were left alone.
