# One frame and one sync for a leader's shards

## The problem

Three controllers took 4.3 to 4.9 cores in calm, against a floor of 0.5 and the planning. All figures here were measured with
`tiercast synthetic`, on three controllers of four virtual cores each, with the sites 10 ms away. The machines were shared and
their network is a tunnel in user space, so **the same build's CPU varied by a fifth between runs, and its p99 by a factor of two**.
Counts of wake-ups were steady. A join's time ends when its record reaches the site.

This is one controller at 3,000 sites before the changes, in ms of CPU a second, from one profile.

| Work | | Follows |
|---|---|---|
| Shards: Raft, TLS, sockets and sleeping | 330 | commits |
| The log's thread | 180 | commits |
| Agents' links | 220 | frames |
| Applying records, two thirds of it as a follower | 230 | records; mostly cache misses |
| Planning, of which reviews are 125 | 210 | sites |
| Taking digests and requests | 85 | messages |
| Ticks, pulses and the directory | 165 | time |
| Compilers and the collector | 130 | |

The shards' four threads woke 7,500 times a second. Each had one shard to lead and two to follow, and each 5 ms beat woke it
nine times: for the beat, its own sync, two answers, two appends, their two syncs, and a tick or a notice.

## What was built

All shards that one founder leads now run on one thread, on every controller, and use one link. Their appends leave in one
write, a follower reads and syncs them together, and its answers return in one write. The log's thread is woken only after
the tasks that are already queued, and ticks fall together.

One thread cannot carry a burst. With the shards pinned like that, joins' median in a burst at 3,000 sites was 111 ms against 65 to 74, and 272 on a
single thread. So a shard's loop has no thread of its own (`MovingLoop`). When 3 ms of work has piled up on the shared thread,
its shards go back to a thread each, until 50 ms after the last such pile. Nothing changes on the wire.

These runs alternated, with 1,000 sites and the full peak's 11,000 channel changes a second. The burst adds 24,000 a second. Times in calm are means of two periods of 5 s.

| | A thread for each shard | Shared until crowded (kept) |
|---|---|---|
| Three controllers' cores | 4.5, 4.3 | 4.1, 3.6 |
| Of that the shards; the log | 2.4, 2.3; 0.62, 0.58 | 2.0, 1.8; 0.49, 0.44 |
| Wake-ups a second of one controller's shards | 6,100-7,000 | 2,900-3,500 |
| Joins in calm, p50 / p99 ms | 16 / 47, 16 / 42 | 18 / 39, 15 / 36 |
| In the burst | 23 / 105, 21 / 91 | 23 / 175, 19 / 108 |
| All sites cut to half: p99 in the first 5 s; in the next 5 | 2,754, 3,688; 1,182, 1,242 | 1,586, 1,721; 816, 260 |

Two earlier pairs, before ticks fell together, saved 20% and 6% of the shards' CPU. The burst's p99 was worse in both pairs above, and better in both earlier ones.
One pair at 3,000 sites gave 4.0 cores against 4.3, and a p99 in calm of 52 ms against 65. Its burst of 84,000 a second saturated the machines, and
sharing was worse there: 177 / 1,177 against 121 / 826, and 4,493 against 3,821 with all sites cut. Its slowest machine also lost more time to its host.
A likely cause, not confirmed, is that shards which have moved away still send through the shared thread, behind its own shard's turns.
It was kept for the calm, which is nearly all of the time. If a quiet fleet confirms the loss, move the links to threads of their own.

The price is also that a long plan now holds up three other shards' joins once, before they move away. Shards whose leaders have been rebalanced share less.

## Smaller changes

None of these shows by itself in the CPU, through that noise.

| Change | What was seen |
|---|---|
| A digest wakes nobody, and neither it nor upkeep uses up a beat | At 310 requests a second to a shard, the median wait for the beat fell from 2.1 to 1.4 ms, for 15% more entries |
| No thread is woken under the log's lock | `strace` had shown a second sleep, on the lock, after many wake-ups |
| A link reads at least 4 KiB | Netty had shrunk its buffer to 400 bytes, and many frames took two reads |
| A follower that is still syncing hears of an urgent commit at once | Simulated: if the leader hangs just then, the next cut takes 18 ms instead of 29. A test found it when the ticks moved |

## What lost

| Trial | Result |
|---|---|
| Routine entries go to one follower at once, and to the other every 40 ms, or after 3 ms without a commit (`b7ce9dc7`) | Commits took 3 ms here, so the wait ran out. No CPU was saved, and commits took 3.4-4.3 ms against 2.8-3.2. It may pay where they take 1 ms |
| A beat of 2.5 ms | The wait fell by 1.2 ms, but with a third more entries a commit took 6 ms instead of 3. One run, on a busier host |
| Two threads for each leader; G1 with huge pages; less inlining | Nothing clear |
| Commit notices every 100 ms instead of 20 | Not timed alone. Dropped, since followers would judge cuts by an older ledger |
| 24 admissions in each drill, to compile that code before a storm | Nothing clear |

I first blamed the digests for the wake-ups, and expected a third of them to go. Few did; counting a beat's events would have shown that.

## A join's stages

From timers in a throwaway build, in the quieter of the kept design's two runs.

| Stage, ms | Floor | Calm, p50 / p99 | Burst |
|---|---|---|---|
| From the link to the shard, which is the beat | 0.1 | 2.2 / 4.8 | 2.1 / 4.7 |
| Waiting for the site's last record, and planning | 0.01 | 0.3 / 4.3 | 0.5 / 5.8 |
| Commit | 0.8 | 3.3 / 8.1 | 4.3 / 13.9 |
| In the controller | 1 | 6.2 / 12.7 | 7.5 / 18.6 |

The beat is the only wait that is chosen. Without it each request would be a commit, which is what the CPU follows. A commit waits
for the sync under way, then its own, and four wake-ups. The rest of the sites' p99 is the tunnel and slower machines among the three.

An operator's cut of 60 sites was passed on to the last of them 11 to 30 ms after the call, a round trip of 10 ms included.
The first call of a run was usually the slowest. Nothing was changed there.

## What is left

The goal of 2 cores is missed. Of the 3.6, the shards take 1.8, agents' links 0.75, the log 0.45, pulses 0.2 and compilers 0.2.
Sharing halved the wake-ups and saved only a fifth of the shards' CPU, so what remains is mostly the work on records, in cold caches.
Flat rows for a site's history and contact, and reading agents' links on the beat, are the next steps. At 3,000 sites the
optimising compiler still took a whole core a minute after the start on the slower machines, and joins suffered until it had finished.
