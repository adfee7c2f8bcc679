# The chain at full size

**Question.** One machine carries about 600 sites, and there a controller's compiler takes a quarter of its one core for the whole run. That hides what 3,000 sites cost on four cores.
Do such controllers store a wide shortage with no refusal for overload and no broken promise? And does an operator's cut still take seconds while one of them restarts, as it did [on one machine](the-switch-over.md)?
Two million viewers need 30 site machines of four cores, three controllers and a runner.

## The first answer was no

`short-evening` at `e74c8022`, twice, with a round trip of 10 ms. The machines were slow: a tenth of a controller's time was stolen, and the tunnels took another 0.45 of a core, which left it about 2.7.
The cut was fitted in 167 ms at p50 and 397 at p99, as under 0.5.0. Five seconds into the burst the controllers collapsed, and they had not recovered a minute later.
Joins took 12 s at p50 and 72 s at p99. Of 1.5 million requests, 139,760 were refused as cut off and 3,462 for overload, and there were 595 `priority` findings and 69 of `durable`. The lab ran 294 ms late at p99.

| Share of a controller's CPU, % | Calm | Cut | Burst | After it |
|---|---|---|---|---|
| The collector | 27 | 21 | 29 | 30 |
| Shards | 24 | 31 | 24 | 18 |
| History | 21 | 21 | 17 | 21 |
| Reading sites' links | 11 | 13 | 22 | 24 |

There was a loop. ZGC fell behind, and stalled allocation 257 times, for up to seconds. Each stall changed leaders, each change made 3,000 owners repeat tails of up to 256 records, and parsing those made more garbage.

**Second question.** Which of cheaper records, fewer repeats and another collector ends that loop? Three such controllers and four machines of synthetic sites are enough for it.

## What ended the loop

There were 3,000 synthetic sites on 60 links, all cut to half, and then a burst of 83,000 changes a second for 10 s. The sites repeat only to the leader, so they collapse less than real agents do. Each row adds to the one above it, unless it says otherwise. The figures are of one quarter of the sites, and each is one run.

| | Joins p50, ms | Joins p99, ms | Allocation stalls | Repeats |
|---|---|---|---|---|
| Before | 440; 381 | 7,750; 10,584 | 134; 188 | 11,597; 12,888 |
| Each record checked once, and inquiries in place of long repeats | 275 | 9,052 | 24 | 7,280 |
| *Instead of the next row,* G1 with a target of 20 ms | 281 | 2,120 | 0 | 21,925 |
| A heap of 9 GB, and no allowance for spikes | 189 | 7,184 | 0 | |
| A heap of 11 GB with the usual allowance, and gathering behind a busy leader | 174; 173 | 1,516; 1,595 | 0; 0 | 1,938; 2,717 |
| The history's backlog encoded, and its threads at `nice 10` (`976fca0c`) | 172; 329; 180 | 7,373; 1,525; 1,246 | 0; 0; 0 | 2,743; 4,492; 2,463 |

- **Checking once.** Under a binding budget, each check of a record allocated an array for all the site's groups, three times on each replica, which was 13% of all garbage. Two more steps walked the whole tail for each record.
- **Inquiries.** A long tail is more often late than lost. An owner now sends an empty append, and repeats only if that is answered without the tail. A real loss costs one round trip more. These two changes were not timed apart.
- **G1 lost.** Its pauses averaged 40 ms and reached 142, and shards changed leader 320 times against 54. It would put a floor under every join's p99 in calm too.
- **The heap** now follows the machine up to 12 GB. ZGC marks all 1.2 GB of ledgers in each cycle, so its cost falls with the room that it has: from 23% of the CPU to 14%. The process grew from 4.6 GB to 5.5.
- **Gathering** had been switched off just where it was needed. It stayed off if the leader's commit time explained the wait, which was meant for slow disks, but a leader that is short of CPU has slow commits too. The leader now says which it is. A latch that I had put on it then proved wrong in `SlowSyncTest`, and went.
- **A low priority for the history lost.** I expected it to free a quarter of the CPU, but the history's share stayed at 20 to 36%. The encoded backlog stays, since the collector fell from 14% to between 8 and 11. The run of 7.4 s had four shards led by the slowest machine throughout.

## The whole fleet again

| `short-evening`, one run each | `a5366a39` | `f864c7ee`, which surveys again when a survey is outrun |
|---|---|---|
| Joins p50; p99, ms | 561; 13,200 | 481; 11,043 |
| Cuts p50; p99, ms | 150; 499 | 153; 613 |
| Refused for overload | 1,173 | 3,312 |
| `priority`; `durable` findings | 606; 5 | 1,034; 40 |
| The lab's lag at p99, ms | 248 | 1,393 |

The collapse was gone, but not the findings. In the second run, 868 of the `priority` findings and all 40 of `durable` lay in three of sixty lanes that I looked at, two of them on machines whose sockets had overflowed.
The `durable` ones were standbys' cuts behind an owner that was only slow. Its openings then took 5.3 s, and the checker allows 5.
`restarts` at `a5366a39` broke no promise. Links' cuts took 8 ms at p50 and 52 at p99, an operator's 831 and 3,000, and joins 8.3 s at p99. A restarted controller was ready after 24 to 31 s, while the lab's proxies took 1.4 cores of its machine.

**Third question.** The controllers are still saturated in the burst, and take 4 cores in calm. On what, under real agents? And is the tail of 11 s theirs, or that of a few site machines?

It was theirs. In the burst the shards and the links got 46% of a controller's 2.7 usable cores. The collector took 15%, the first use of new heap pages 15%, and the history 14%.
No method of the shards took over 2% by itself: checking and adding a record took 10%, applying it to the base 9%, and encoding and decoding 7%. In calm, switches between threads and system calls were a third of all.
[Keeping the backlog at the sites](backlog-at-the-sites.md) came of that.

**Fourth question.** The national event has never been run. Do three controllers of eight cores hold it, with a data centre lost in the burst? Its five million viewers need 79 site machines at the same density.

One run at `d3d6f37b` played to its end with 4,991,831 viewers watching and 33,965 refusals. Leaders changed 5 times before the fault, and took over 0.7 to 2.5 s after it. ZGC ran without a break in its 12 GB, on a quarter of the CPU.
The machines were lost while the checker ran, so that run has no verdict and no latencies.

**Fifth question.** 0.5.0's `short-evening` was measured with controllers of eight cores. Does the chain keep every promise on those, now that it has the window? And what is the national event's verdict, with twice the heap?

| `short-evening` at `d3af5307`, controllers of eight cores, one run each | 30 site machines | 61 |
|---|---|---|
| Joins p50; p99, ms | 38; 8,298 | 45; 1,497 |
| Cuts p50; p99, ms | 134; 288 | 75; 212 |
| Refused for overload; `durable` findings | 0; 0 | 0; 0 |
| `priority` findings, of 8 million cases | 14 | 4 |
| Changes of leader; of agent, with no fault | 0; 150 | 0; 0 |
| The lab's lag at p99, ms | 705 | 11 |

With 30 machines the sites were the bottleneck: each machine's four slow cores ran 100 owners, their standbys, their forwarders and their viewers, and seven overflowed their sockets.

I took the last four findings for noise from one slow machine. All four were bugs that need no fault and no load, and are so rare that 480 simulated sites would be unlikely to show one.

- **Two viewers were pinned for 12 s though no tier had failed.** Each had been raised for slight loss, and regrouped when the loss ended. That started a hold-down, so a shortage lowered the viewer when it could have shared a higher group. The hold now binds only while reports show loss.
- **Two were left out of a recovery.** The offer to `standard` moved a `basic` phone up as a rider. The offer to `basic` then paid for a lower group for it, but granted nothing, since it seemed to be at its goal. When the others moved on, it fell back to where it had begun. A fuzzer of the planner alone showed this in 4 of 1,500 recoveries, and in none of 4,000 once riders were granted their places.

**Sixth question.** The national event still has no verdict. The lab kept time with 33,000 viewers on a machine and not with 67,000, so it gets 121 site machines.

That run, at `592b394a`, never began, since the lab gave up after waiting 300 s for the last of its first audience. Two site machines lost 50 to 64% of their time to their hosts for minutes, and one kept falling behind with its datagrams.
I suspect those, but did not find out whose viewers were missing. The controllers took 3 to 4 cores each, and their heaps held 3.2 to 4.9 GB after a collection and 9.5 GB before one. With twice the room, the collector took 7 to 13% of their CPU.
Leaders still passed shards on 54 times in those five minutes, each time to a peer that seemed nearer to a majority. The margin for that is 8 ms beyond twice the best round trip, and the loaded tunnels probably swung by more.

**Seventh question.** With those two bugs mended, and with [storing ahead of all else](backlog-at-the-sites.md) on real-time threads, does `short-evening` keep every promise? And what does `restarts` cost on controllers of eight cores?

At `ec3f8996`, on 61 site machines, `short-evening` failed with 322 `priority` findings and 6,005 refusals for overload. The first findings came while the audience was still joining.
One controller lost up to 39% of its time to its host, and the lab ran up to 6.6 s late. One run cannot tell that noise from a cost of the real-time threads, which also go ahead of the tunnels' daemon.

`restarts` on the same machines broke no promise, and the lab ran 18 ms late at p99. Links' cuts took 7 ms at p50 and 67 at p99, an operator's 743 and 2,552, and joins 145 and 5,952. Restarts were ready after 9.5 to 22.5 s.
The operator's first cut, before any controller had restarted, took 220 ms at p99. So the rest is still the price of [a cold controller](a-cold-controller.md).

**Eighth question.** Was that failure the machines' or the code's? The national event gets its last try on the same 79 site machines.

At `e4526f5b` it failed again, with 241 `priority` findings and 1,800 refusals for overload. Joins took 1,925 ms at p50 and 13,058 at p99, and sites changed leader 14,750 times with no fault.
The controllers' machines were about a third idle, and lost at most 15% to their hosts, but the lab ran 134 ms late at p99. The national event was not tried again.

So both runs with real-time storing refused for overload, and neither run before it did. `f8bc1abe` takes it out again, and `bd7a9ec0` has it. That is a suspicion: the same builds also snapshot sooner and refuse behind slow storing, and I made no paired run.
The price is that starved controllers fail as before. A fleet at its peak matters more than controllers with 3% of a core. The next trial should run both builds in turn on one set of machines.
