# Controllers that are slow, but never silent

**Problem.** Only silence moved a shard. In `delay-creep.yaml` at `4f030bc` a leader that had crept up to 200 ms kept its shards, and the p99 of
time-to-fit was 770 ms with 14,000 viewers. The balancer counted shards and nothing else, so the slowest machine set what a cluster could hold.

These are two faults. A slow link hurts at any load, at once, and is cured by leading from elsewhere. A slow CPU hurts as load grows, and is cured by doing
less. One signal for both would move every shard off a busy leader, find it quick, and move them all back.

## Slow links

| Signal | Outcome |
|---|---|
| A fixed limit on the commit time | Not built. Controllers 20 ms apart, or slow disks everywhere, would pass shards round for ever |
| The leader's beats | Not built. They cannot show whether the followers are nearer to each other than to the leader |
| Probes on each shard's own link | Not built. They include the wait for the shard's loop, which follows the shard to its next leader |
| Probes on the pulse's link, with the results swapped | Kept |

What a leader costs is the round trip to its nearest follower, so that is compared. The limit, twice the best plus 8 ms, is the least that leaves the worst
layout of the design alone: 8, 20 and 20 ms apart, where one controller takes 20 ms and the others 8. On one network it tolerates 8 ms, which adds about 16 to a cut.

On real processes the creeping leader had lost all its shards 1.7 s after the creep began, at a delay of 35 ms. The last of the three later cuts had a p99 of 33 ms, and
the others 156 and 95, on a machine with over twice as many runnable threads as cores. With controllers 20 ms apart, no shard moved in 40 s on that machine.

## Slow CPUs

Each controller has a share, kept in the directory so that it outlives the keeper that set it. The balancer divides its counts by that. Moving shards straight from the
busiest controller to the idlest was not built: one large shard would make each of its hosts the busiest in turn. Dividing the busy time by the viewers held tells a slow machine from a large shard.

The measure took three tries, each on `half-speed.yaml`: six controllers, 48,000 viewers, one controller held to half a core.

| Measure | The slow one | The others | Outcome |
|---|---|---|---|
| Time inside tasks (`9c7848b`) | 2-3% | 3-5% | Nothing moved |
| That, plus time without a core (`a908158`) | 40-60% | 10-30% | The share fell to 30% and then to its floor |
| The two apart (kept) | no core for 41-55% | 0-9% | The share fell to 50% and stayed. Its work fell from 22,700 weighted viewers to about 12,000 |

**A wrong guess.** I expected a throttled process's tasks to take twice as long, as they did in my simulation. Tasks take microseconds, and a process is nearly always stopped
between them; it then does its work in larger batches, and looks *quicker* than the others. The stall shows in the lateness of the pulse's timer. But shedding does not cure a stall,
so as part of the busy time it asked for more shedding without end.

**Rising again.** With few shards, fixed costs make a controller look slow. In simulation a recovered one measured 74% and kept its half share for ever, and on an idle cluster 35%.
So a share does not rise by measured speed alone. A controller is tried with a full share if its busy time, scaled up, would be bearable, and each trial doubles the wait for the next.

**Not done.** Shards count as equal when dealt out, and a controller that is short of CPU takes about 6 s to start shedding. What 12 controllers now hold against 3 was not measured here.
