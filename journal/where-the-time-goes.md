# Where the time goes

## The questions for a cluster

One machine carries about 600 sites, and its controllers share their cores with the lab. Only many machines can answer these.

1. What does 0.7.0 do at two million viewers when each site's owner and standby have their own links? No earlier run of that size had more than 240 links, and a real fleet has 6,000.
2. What do touching the heap ahead of need and admitting after one commit change there, and what is then the largest wait?

A run of 200 sites on eight machines came first, to try the scripts and [the table](the-labs-table.md).

## The machines

`short-evening` with seed 70311 ran on 60 site machines of 4 cores, three controllers of 8 and a runner of 4, with real disks, default settings and a round trip of 10 ms. They were virtual and noisy.
All of a machine's traffic went through one tunnel, whose one thread is part of its eight cores. **These are single runs, in the order below.** "0.7.0" is its nodes under the new lab, with the lane's change that gives each site its links.

## With a link for each site, it never starts

| 6,000 links to each controller | `bde9a71d`, with one commit | 0.7.0 |
|---|---|---|
| Viewers admitted, of 2,001,000 | 63 after 86 s | 0 after 70 s |
| Links that a controller had at one time | 1,100 to 4,200 | 700 to 6,000, rising and falling |
| TCP segments a second at a controller: in; out | | 31,000 to 60,000; 26,000 to 75,000 |
| Probes a second at a controller: in; answered | | 13,000 to 76,000; 500 to 10,000 |
| The tunnel's thread, of one core | 64 to 98% | 78 to 94% |
| A controller's machine was idle; stolen from | 10 to 43%; 3 to 47% | 33 to 54%; 4 to 31% |

We stopped both runs. There are no phases or waits to give, since half of the machines never finished the first phase. The rates are from the kernel's counters, in six spans of 5 s on each controller. A later run showed that the counts of TCP segments include the tunnel's own on loopback, which were then half of them, so they overstate the links' share.

**The controllers' cores were not full. Their network was, and the agents kept it so.**

1. Idle links alone fill it. By the code, 6,000 links get 60,000 presences a second, and send 30,000 heartbeats and 6,000 summaries or more, each with TCP's acknowledgement. The one controller that had all its links passed 60,000 segments in and 73,000 out, and lost them again within 20 s.
2. A late presence makes an agent send more. From 110 ms of silence it probes all three replicas every 10 ms, and from 250 ms on every 30 ms, for ever. That is up to 200,000 probes a second for each controller, of which the tunnel passed a third.
3. Links then fall silent for 3 s, are dropped, and are dialled again within 250 ms, each with a handshake and, in these builds, the whole catalog.

A real network card passes more packets than this tunnel. But the second step is a loop in the product, which any slow controller can start.
Backing off the probes would not have let these runs start, because of the first step, so we did not patch it. **Liveness that is paid for by work has to come before any other full-size figure counts.** That is a reason to build it before blind storage.

## With 120 shared links

| p50 / p99, ms | The limit | 0.7.0 | `bde9a71d` | Of that: the lab's delay | To delivery | To the answer |
|---|---|---|---|---|---|---|
| All requests | 13 / 57 | 130 / 3,998 | 62 / 1,139 | 0.2 / 350 | 58 / 946 | 0.8 / 36 |
| In calm | 13 / 56 | 52 / 418 | 29 / 375 | 0.2 / 133 | 28 / 218 | 0.1 / 18 |
| In the shortage | 13 / 57 | 60 / 2,884 | 28 / 1,008 | 0.2 / 623 | 27 / 569 | 0.2 / 21 |
| In its burst | 14 / 63 | 216 / 4,981 | 110 / 1,303 | 0.2 / 354 | 104 / 1,163 | 1.8 / 43 |
| All, without starved site machines' seconds | 12 / 23 | 102 / 2,130 | 48 / 733 | 0.1 / 15 | 46 / 692 | 0.6 / 14 |
| Every link halved, until viewers hold it | 0.9 / 40 for a sync | 122 / 422 | 117 / 440 | | | |
| Refused for overload; `priority` findings | 0; 0 | 313; 24 | 0; 1 | | | |
| The lab's lag at p99 | | 526 | 355 | | | |
| Judging the run, s | | 34 | 36 | | | |

The limit is that of the newer build's run, and the other's was within 3 ms at the median and 9 at p99. It is the time of a bare datagram to two of three disks and back, from every site machine, all through the run.
The lab doubts both runs as measurements. The newer build ran first. It also has the history in its own process, and touches its heap ahead.

| When the site machines had finished | Half | 90% | The last | Why the last three were last |
|---|---|---|---|---|
| The first audience, s | 14.9 | 38.6 | 52.6 | One was 90% busy, and two lost 23 and 38% to their hosts. |
| The same under 0.7.0 | 34.5 | 49.4 | 62.6 | One was 92% busy, and two lost 16 and 17%. |
| Every link halved, until the uplinks fit, ms | 98 | 191 | 296 | They lost 26 to 45%. |
| The same under 0.7.0 | 93 | 193 | 414 | Two lost half, and nothing stood out for the third. |
| The burst of 10 s, s | 10.3 | 11.2 | 16.3 | They lost 24 to 53%. |
| The same under 0.7.0 | 10.2 | 10.9 | 24.5 | They lost 43 to 53%, and controllers 12%. |

The first audience's figures are not comparable. The newer build's sites had about 30 s more to warm up, since no agent was served for that long. We did not trace why; the run before had left the tunnels full.

| Cores of the mean machine, under `bde9a71d` | Computing | Kernel, mostly sending | Disk | Idle | Stolen (most) | Threads: running (waiting for a core) |
|---|---|---|---|---|---|---|
| A controller, first audience | 2.7 | 2.5 | 0.3 | 2.2 | 0.2 (0.3) | Shards 1.0 (1.0), touching the heap 0.6, links 0.5 (0.8), compilers 0.5 |
| In calm | 2.2 | 1.9 | 0.3 | 2.8 | 0.7 (1.0) | Shards 1.0 (0.7), links 0.5 (0.6) |
| In the burst | 3.5 | 2.0 | 0.2 | 1.9 | 0.2 (0.3) | Shards 2.0 (1.2), links 0.6 (1.0) |
| A site machine, first audience | 1.8 | 0.6 | 0 | 1.2 | 0.4 (1.4) | Compilers 0.7 (2.4), lanes 0.45, the lab 0.3 |
| In calm | 0.7 | 0.6 | 0.1 | 2.1 | 0.6 (2.1) | Lanes 0.44, the lab 0.33, the forwarder 0.08 |
| In the burst | 1.1 | 0.8 | 0 | 1.6 | 0.5 (2.1) | Lanes 0.79, the lab 0.43, the forwarder 0.09 |

The history's process is in the totals, but that build's table did not name its threads.

### What follows

1. **One commit halves the median,** in calm and in the burst. The wait after delivery fell from 56 ms to 0.8. A calm request is now 2.2 times the limit at the median.
2. **The burst waits for the shards' four threads.** They run for 2.0 cores and wait for a core for 1.2 more, so they are 80% taken while two cores idle. Blind storage is the cure for that.
3. **Hosts set much of the tail, but not all.** Without starved site machines the limit's p99 is 23 ms and the requests' 733, which is 32 times as much.
4. **A cut is as slow as before.** One lane plans 50 sites in turn, and the median request of that second waits 0.5 s, probably behind the telling.
5. **A start still drops reports:** 590,000 datagrams, against 2.1 million.

## The next questions

3. What does `restarts` do at full size with one commit, now that a restarted controller also starts a second process and touches its heap?
4. Can two million viewers be served with a link for each site if there are fewer sites, and does the catalog's new way let 3,000 start?

These ran on `362311c7`, on other machines of the same sizes, once each.

## `restarts`, with 120 shared links

**One controller lost 42 to 70% of its cores to its host all through this run** (seed 48127). So each fault of another left a majority that needed the starved one, and the limit itself was 87 ms at p99. We kept the run, since nothing is left out, but it cannot be compared with 0.7.0's.

| p50 / p99, ms | The limit | The wait |
|---|---|---|
| All requests | 18 / 87 | 367 / 13,238 |
| Before the first fault | | 63 to 69 / 167 to 179 |
| A link's cut | 1.1 / 27 | 8.8 / 64 |
| An operator's cut | 18 / 87 | 1,294 / 3,015. One of six ended before it was fitted. |
| Refused as cut off; for overload | 0; 0 | 49,814; 1 |
| `priority` findings | 0 | 3, of which two fell while the first audience joined. None is traced. |
| A restarted controller is ready, s | 1 | 13, 33, 36 and, on the starved machine, 55 |
| Judging the run, s | | 20 |

| When the site machines had finished | Half | 90% | The last | Why the last was last |
|---|---|---|---|---|
| The first audience, s | 40 | 54 | 67 | It and two controllers lost about a quarter to their hosts. |
| Six links' storms, ms | 7 to 10 | 16 to 31 | 29 to 145 | It lost 32 to 58% to its host. |
| Six operator's storms, ms | 252 to 3,000 | 366 to 3,000 | 419 to 3,000 | All waited for the controllers. |

Under faults the mean controller computed for 2.9 cores, was in the kernel for 1.5 and idle for 1.4, and lost 2.0. Shards took 1.1 and compilers 0.8. A site machine was half idle.
The first restarted controller voted after 7 s, but served its shards only after 21 to 26 s. The next kill came before that, and the sites were then cut off. **A restart that takes longer than the time between two faults makes them one double fault.**

### Is a restart slower than under 0.7.0?

Probably, but the host was too noisy to settle it. We killed one controller of two cores beside an operator's cut, at 600 sites with shared links on one machine of 32 cores, with the builds in turn. No run broke a promise.

| | 0.7.0 | `4adbf68d` |
|---|---|---|
| It listens for sites after, s | 33.7, 14.9, 10.8 | 21.9, 16.2, 16.0 |
| It is ready after, s | not in the run, 18.9, 13.8 | not in the run, 20.1, 21.6 |
| Joins, p99 in ms | 7,696, 717, 455 | 1,354, 218, 83 |
| The cut, p99 in ms | 579, 873, 637 | 840, 566, 342 |
| Seconds that the cores waited for their host | 553, 433, 219 | 521, 209, 165 |

The lab accepts only the last run of 0.7.0, and the last two of the new build, as measurements. We suspect the history's process, which now starts a second JVM on the same cores, and did not test that.

## 1,000 sites of 2,000 viewers, with a link for each

With 2,000 links to each controller the fleet does start (seed 91573), and then collapses under the first audience. It had 1.88 million viewers after 100 s, admitted next to nobody in the next 40 s, and refused 180,000 requests. Leaders changed 20 times or more with no fault, and we stopped it.

| At a controller, in that state | |
|---|---|
| TCP segments a second: in; out | 50,000 to 77,000; 56,000 to 91,000 |
| Probes a second: in; answered | 13,000 to 27,000; 5,000 to 25,000 |
| The tunnel's thread, of one core | 81 to 95% |
| Idle; stolen | 18 to 44%; 6 to 29% |

The controllers' own messages share that tunnel, so they lose touch with each other too. We did not try 3,000 sites on this build, since a third of that had failed.

## What stood in the way then

1. **Packets for each link.** These controllers pass about 100,000 packets a second in each direction. Even 2,000 links exceed that under load. Datagrams, liveness by work, and timers that back off are the cure.
2. **Restarts of 13 s and more,** which are spent on ledgers and compilers.
3. **The shards' threads in a burst.**
4. **One lane for 50 sites in a storm, and cold sites at a start.**

## Questions about the lean store

5. With liveness paid for by work, and small messages as datagrams, do two million viewers start when each site has its own links? How many packets does a controller then pass?
6. What do blind storage, the log without a beat and the sites' changes add to that, in `short-evening` and in `restarts`, and what is then the largest wait?

### With datagrams and liveness alone, it starts

`short-evening` with seed 63191 ran once on `9548e534`, on fresh machines of the same sizes, with a link for each site. That build still had ledgers on the controllers.
All 6,000 links were up within 15 s and stayed up. A controller that led half the shards passed about 20,000 datagrams a second each way while the first audience joined. One controller lost 17 to 37% of its cores to its host, and led next to nothing.

| p50 / p99, ms | The limit | The wait | Of that: the lab's delay | To delivery | To the answer |
|---|---|---|---|---|---|
| All requests | 17 / 69 | 261 / 4,588 | 0.2 / 639 | 248 / 4,391 | 1.5 / 40 |
| In calm | 16 / 57 | 33 / 276 | 0.2 / 71 | 32 / 197 | 0.1 / 16 |
| In the burst | 21 / 61 | 578 / 5,210 | 0.2 / 541 | 565 / 5,112 | 4.4 / 46 |
| Every link halved, until viewers hold it | 1.0 / 37 for a sync | 118 / 545 | | | |

Half of the site machines had their first audience after 39 s, 90% after 52 and the last after 65. For the cut those figures were 93, 253 and 460 ms, and for the burst of 10 s they were 11.4, 13.1 and 14.1 s. The last ones lost 14 to 17% to their hosts.
In the burst the mean controller computed for 3.3 cores, was in the kernel for 2.3, idled for 1.2 and lost 1.0. Its shards took 1.6, its links 0.8, the history 0.6 and its datagrams 0.3. A site machine was 40% idle.

It was no pass. Twelve requests were refused for overload, 2,000 sites changed controller with no fault, and there were 16 `priority` findings.
I traced two of those. Each viewer had missed one report while commits were slow, was lowered where it could have ridden a dearer open group, and was moved there within a second. Slow commits shorten [the filter's window](../docs/internals/link-filter.md), and [a bug in that](bugs/one-lost-report-behind-a-slow-path.md) is the likely cause.

### With blind storage and the sites' first changes

The same scenario with seed 41340 ran once on `d3b099d3f`, on other machines, after each had made its class archive. That build added blind storage, cuts on all cores and riders, but not yet the controllers' rounds.
**One site machine lost up to 59% of its cores to its host, and its simulated viewers ran 9 s late, which is the whole p99.** The last row leaves out such machines' seconds.

| p50 / p99, ms | The limit | The wait | Of that: the lab's delay | To delivery | To the answer |
|---|---|---|---|---|---|
| All requests | 16 / 83 | 146 / 11,272 | 0.2 / 9,830 | 132 / 3,310 | 1.4 / 71 |
| In calm | 14 / 54 | 28 / 7,733 | 0.2 / 7,602 | 27 / 181 | 0.2 / 18 |
| In the burst | 21 / 70 | 268 / 12,321 | 0.3 / 10,093 | 255 / 3,539 | 3.5 / 91 |
| Every link halved, until viewers hold it | 1.0 / 37 for a sync | 79 / 348 | | | |
| All requests, on unstarved machines | 15 / 71 | 116 / 3,310 | 0.2 / 401 | 110 / 3,195 | 1.0 / 35 |

| When the site machines had finished | Half | 90% | The last | Why the last was last |
|---|---|---|---|---|
| The first audience, s | 41 | 46 | 76 | It lost 28% to its host. Nobody was admitted for the first 20 s, while the controllers' tunnels were full. |
| Every link halved, ms | 90 | 185 | 354 | It lost 59%. |
| The burst of 10 s, s | 12.7 | 15.9 | 31.3 | It lost 59%. |

In the burst the mean controller computed for 2.6 cores, was in the kernel for 2.7, idled for 1.3 and lost 1.1. Its shards took 1.0, from 1.6, the history 0.6, its links 0.5 and touching its heap 0.4. Each still grew to 8.4 GB. A site machine's two lanes took 0.91 cores, against 0.54 in calm.
There were 4 `priority` findings and 2 refusals for overload, and 4,250 sites changed controller with no fault.

1. **In the three seconds after the cut, the median request took 2.9, 1.9 and 1.0 s.** Those are 2% of all requests, so they alone fail the goal. A controller passed five shards away in that time, for a queue that all of them had.
2. **The burst's median rose from 0.2 s to 1.1 s,** so something was full. The owners' lanes are the suspect.

### With the controllers' rounds: the first clean runs

These three ran once each on `cf23f867c`, in this order, on one set of machines without class archives. That build added commit rounds, a soft limit on the heap, and less traffic on the links.
**The first `short-evening` (seed 57016) and `restarts` (seed 66950) kept every promise,** with a link for each site. The lab doubts all three as measurements, since its viewers ran 474, 1,261 and 32 ms late at p99.

| p50 / p99, ms | The limit | The wait | Of that: the lab's delay | To delivery | To the answer |
|---|---|---|---|---|---|
| `short-evening`: all requests | 17 / 65 | 100 / 1,204 | 0.2 / 264 | 95 / 1,028 | 0.8 / 39 |
| In calm | 16 / 49 | 35 / 1,761 | 0.1 / 104 | 34 / 1,647 | 0.2 / 9 |
| In the burst | 17 / 52 | 157 / 885 | 0.2 / 108 | 151 / 836 | 1.9 / 43 |
| On unstarved machines | 16 / 63 | 87 / 1,155 | 0.1 / 138 | 84 / 1,028 | 0.6 / 27 |
| Every link halved, until viewers hold it | 0.9 / 20 for a sync | 71 / 259 | | | |
| With two lanes in each agent (seed 63191): all requests | 14 / 78 | 67 / 2,720 | 0.2 / 1,024 | 61 / 1,499 | 0.2 / 60 |
| In the burst | 16 / 68 | 147 / 4,096 | 0.3 / 868 | 139 / 2,949 | 0.3 / 84 |
| Every link halved | 0.9 / 23 | 77 / 301 | | | |
| `restarts`: all requests | 15 / 54 | 134 / 5,177 | 0.1 / 1,081 | 130 / 4,391 | 0.2 / 11 |
| A link's cut | 0.8 / 18 | 8.4 / 88 | | | |
| An operator's cut | 15 / 54 | 291 / 1,688 | | | |

The run with two lanes had 2 `priority` findings for one viewer, and 11 refusals for overload. `restarts` refused 528 requests as cut off, and 83 sites changed agent with no fault of their own. Its restarted controllers listened after 4.2 to 5.0 s, and were ready after 5.1 to 6.8.

| When the site machines had finished | Half | 90% | The last | Why the last was last |
|---|---|---|---|---|
| The first audience, s | 20 | 30 | 36 | It lost 17% to its host. In `restarts` the last lost 34%, and took 75 s. |
| Every link halved, ms | 80 | 128 | 186 | It was 88% busy. |
| The burst of 10 s, s | 10.3 | 12.6 | 13.3 | It lost 31%, and a controller 28%. |
| Six links' storms in `restarts`, ms | 6 to 8 | 12 to 27 | 26 to 116 | Each lost 33 to 56%. |
| Six operator's storms, ms | 59 to 792 | 265 to 1,514 | 274 to 1,734 | The two worst met a paused leader. |

| Cores of the mean machine | Computing | Kernel | Disk | Idle | Stolen (most) | Threads: running (waiting for a core) |
|---|---|---|---|---|---|---|
| A controller in calm | 2.4 | 1.8 | 0.3 | 1.9 | 1.5 (2.8) | The collector 0.7, shards 0.7 (1.6), the history 0.4, links 0.3 (1.1), datagrams 0.3 |
| In the burst | 3.1 | 2.8 | 0.2 | 1.1 | 0.9 (1.9) | Shards 1.1 (4.2), the collector 0.8, touching the heap 0.5, the history 0.5, datagrams 0.4, links 0.4 (2.1) |
| Under faults | 3.7 | 2.1 | 0.2 | 1.6 | 0.5 (0.7) | Shards 0.9, the collector 0.7, compilers 0.5, links 0.4 |
| A site machine in calm | 1.0 | 0.7 | 0.1 | 2.0 | 0.3 (1.1) | Lanes 0.5, the lab 0.3, compilers 0.1, the forwarder 0.1 |
| In the burst | 1.2 | 0.8 | 0.1 | 1.5 | 0.3 (1.7) | Lanes 0.85, the lab 0.4, the forwarder 0.1 |

1. **I was wrong about the lanes.** A second lane left the burst's median where it was. The queue is the controllers' cores: the shards' threads wait four times as long as they run, behind the collector, the heap's touching, the history and the tunnel, which takes over a core.
2. **The soft limit traded memory for CPU.** Each controller has 3.5 GB in place of 8.4, and its collector takes 0.8 cores in place of 0.1.
3. **A pause of one second is the worst fault.** The median request took 1 to 1.7 s for 5 to 7 s after three of the four pauses, and 100 to 400 ms after a kill. At the worst, the paused controller led every shard, and all of them went to one that had restarted 5 s before.
4. **The second after a cut of every link still has a median of 0.9 s.**

### The same with more room for the heap: no pass

`short-evening` with seed 41340 ran once on `32b4b76f9`, on other machines. That build lets the heap's soft limit grow until collections are cheap. One controller lost 22 to 32% of its cores to its host.
**It had 43 `priority` findings,** 22 refusals for overload and 16 as cut off, and 23 sites changed agent with no fault. The five findings that it printed were all viewers that were lowered past a dearer open group, so [the mend for that](bugs/one-lost-report-behind-a-slow-path.md) was not the whole cause. None is traced. In the one history that I read, the viewer had changed channel 1.5 s before, had missed no recent report, and reached that group 5 s later.

| p50 / p99, ms | The limit | The wait | Of that: the lab's delay | To delivery | To the answer |
|---|---|---|---|---|---|
| All requests | 16 / 83 | 93 / 5,997 | 0.2 / 889 | 86 / 5,931 | 1.1 / 77 |
| In calm | 16 / 77 | 40 / 684 | 0.2 / 196 | 39 / 494 | 0.2 / 43 |
| In the burst | 18 / 78 | 160 / 6,455 | 0.2 / 350 | 152 / 6,390 | 2.6 / 88 |
| On unstarved machines | 14 / 49 | 80 / 5,931 | 0.1 / 528 | 76 / 5,898 | 0.8 / 50 |
| Every link halved, until viewers hold it | 1.1 / 48 for a sync | 78 / 1,769 | | | |

| When the site machines had finished | Half | 90% | The last | Why the last were last |
|---|---|---|---|---|
| The first audience, s | 23 | 34 | 100 | They were 86 to 88% busy. |
| Every link halved, ms | 83 | 185 | 2,084 | Two lost 52% to their hosts. |
| The burst of 10 s, s | 10.7 | 16.2 | 16.9 | Their sites were all in one shard. |

In the burst the mean controller computed for 2.8 cores, was in the kernel for 2.6, idled for 1.4 and lost 1.0. Its shards ran for 1.25 and waited for 3.5. The collector fell to 0.2 cores, and memory rose to 8.7 GB again. The burst's median did not change.

**One shard seems to have stopped for about 7 s, with no fault.** The three last machines held sites of shard 7 alone. The p99 jumped at 34 s, and at 41 s that shard's leader, on the starved controller, was elected again in a new term. Its other shards went on. Nothing else is in the logs, so we do not know whether its loop was blocked or its followers unheard.

## What stood in the way after those runs

1. **A shard that stalls alone,** as above, and the five to seven slow seconds after a controller's pause. Neither is traced, and each sets a p99 of seconds.
2. **The controllers' cores in a burst.** The shards' threads wait three to four times as long as they run. The kernel and the tunnel take a third of each machine, and the history 0.6 cores. A record still allocates 1.4 kB, which costs either memory or the collector's time.
3. **The second after a cut of every link,** whose median request takes 0.8 to 1 s.
4. **A storm's work on a site machine,** which is [about 180 ms of CPU](a-storm-on-all-cores.md) for 50 sites.
5. **Hosts that take half of a site machine.** There the lab's own viewers run seconds late.

## A question about five million

7. Does `national-event` start and recover on three controllers of eight cores, in three data centres, and what gives way first? No run of that size has had a verdict.

## Five million

Both runs were of `2af6ca436`, once each, on 127 site machines of 4 cores with 39,000 viewers each. The controllers had 8 cores, in three data centres 10 ms apart and 20 ms from the sites.

### Three controllers do not start it

After 90 s, 8,600 of 5 million viewers had been admitted (seed 59608), and we stopped the run. Each controller was to have 12,000 links.

| At a controller, in that state | |
|---|---|
| Packets a second: in; out | 45,000 to 55,000; 32,000 to 41,000 |
| Of those, datagrams | 14,000 to 22,000; 12,000 to 17,000 |
| The tunnel's thread, of one core | 94 to 98% |
| Links established; half open | 3,700 to 6,700; 4,100, which is the listener's queue |
| Idle; stolen | 30 to 38%; 1 to 9% |

**So these machines pass about 95,000 packets a second in and out together,** which is half of what I had assumed. Dials timed out and came again at a fixed pace, so most handshakes were wasted. Links that had come up were dropped as silent, and the controllers lost each other.
Idle questions alone would be 40,000 packets a second at each of the three.

### Nine do, and one kill stops two shards

With nine controllers and 36 shards, each had 4,000 links. Only one of the nine was killed, since replicas were [not yet placed by data centre](replicas-by-data-centre.md). **The run broke `priority` 5,127 times, `budget` 34 times and `durable` twice,** and refused 76,096 requests as cut off. The lab doubts it as a measurement.

| p50 / p99, ms | The limit | The wait | Of that: the lab's delay | To delivery | To the answer |
|---|---|---|---|---|---|
| All requests | 27 / 78 | 78 / 14,877 | 0.5 / 848 | 73 / 1,114 | 0.4 / 45 |
| In calm | 25 / 77 | 50 / 1,548 | 0.2 / 383 | 48 / 709 | 0.1 / 33 |
| In the bursts, before the fault | 31 / 80 | 83 / 705 | 0.6 / 283 | 78 / 594 | 0.4 / 41 |
| In the burst, with the fault | 31 / 92 | 121 / 38,797 | 1.1 / 1,876 | 106 / 38,797 | 1.5 / 68 |
| 600 links' cuts | 1.1 / 41 | 36 / 238 | | | |
| An operator's cut of 600 sites | 27 / 78 | 139 / 8,094 | | | |

| When the site machines had finished | Half | 90% | The last | Why the last was last |
|---|---|---|---|---|
| The first audience, s | 44 | 49 | 86 | It was 90% busy, and a controller lost 55% to its host. |
| The kick-off's burst of 15 s, s | 15.1 | 15.2 | 16.1 | It lost 58%. |
| Half time's burst of 10 s, s | 45 | 46 | 48 | Every machine had sites in the two stopped shards. |
| The links' cuts, ms | 24 | 84 | 242 | It lost 44%. |
| The operator's cut, ms | 204 | 8,040 | 8,106 | The same two shards |

| Cores of the mean machine | Computing | Kernel | Disk | Idle | Stolen (most) | Threads |
|---|---|---|---|---|---|---|
| A controller in calm | 1.6 | 2.1 | 0.3 | 2.6 | 1.3 (3.5) | Shards 0.6, datagrams 0.3, links 0.3, the history 0.2 |
| In the burst, with the fault | 2.6 | 2.3 | 0.2 | 2.0 | 0.9 (5.2) | Shards 0.8, the history 0.4, datagrams 0.35, links 0.3 |
| A site machine in calm | 0.7 | 0.9 | 0.1 | 1.7 | 0.6 (2.4) | Lanes 0.55, the lab 0.36, the forwarder 0.13 |
| In the burst, with the fault | 1.25 | 1.1 | 0.1 | 1.0 | 0.55 (2.5) | Lanes 0.83, the lab 0.46, the forwarder 0.2 |

1. **Two of the 36 shards had no working leader for 38 s.** Their remaining majority included a controller that was losing two thirds of its cores to its host. It was alive, but their terms rose by about six with no leader that lasted. That set the p99 of joins and of the operator's cut, and all the `budget` findings.
2. **The other findings were waits too.** One shard stored slowly for 37 s of the first audience. At one machine a starved standby won sites that it could not open, which made both `durable` findings.
3. **Sites changed controller 5,331 times with no fault.** The emptied controller was ready 20 s after its start.
4. The lab waited a minute in vain for links that nine controllers never have, and 100 s more for the last requests.

## Two million, with sites that ease off

8. What do [one thread for a family of shards, sites that ease off and resting standbys](a-records-way.md) change at two million, and what does a pause then cost?

Both ran once, on 60 site machines, on a merge of those changes with `5ed556b3a` and [the mend of the surveys](bugs/lowered-for-want-of-a-survey.md). The lab doubts both as measurements: on one or two machines its viewers ran seconds late, and each machine is 1.7% of all requests.

| p50 / p99, ms | The limit | The wait | Of that: the lab's delay | To delivery | To the answer |
|---|---|---|---|---|---|
| `short-evening`: all requests | 15 / 92 | 60 / 5,931 | 0.2 / 3,736 | 57 / 2,343 | 0.8 / 81 |
| In calm | 13 / 48 | 29 / 212 | 0.1 / 15 | 28 / 185 | 0.2 / 18 |
| In the burst | 15 / 78 | 87 / 7,143 | 0.2 / 5,702 | 83 / 3,768 | 1.6 / 98 |
| On unstarved machines | 14 / 77 | 49 / 1,516 | 0.1 / 11 | 47 / 1,270 | 0.5 / 35 |
| Every link halved | 0.9 / 38 | 66 / 510 | | | |
| `restarts`: all requests | 14 / 416 | 48 / 4,112 | 0.1 / 2,458 | 46 / 3,064 | 0.2 / 20 |
| A link's cut | 0.9 / 28 | 8.5 / 89 | | | |
| An operator's cut | 14 / 416 | 383 / 3,015 | | | |

`short-evening` had 8 `priority` findings and 19 refusals for overload, and no change of leader. `restarts` kept every promise, and refused 1,126 requests as cut off.

| When the site machines had finished | Half | 90% | The last | Why the last was last |
|---|---|---|---|---|
| The first audience, s | 25 | 43 | 62 | It lost 38% to its host. |
| Every link halved, ms | 63 | 120 | 576 | It lost 44%. |
| The burst of 10 s, s | 10.1 | 10.2 | 16.8 | It lost 50%. |
| An operator's storm under a kill or an isolation, ms | 94 to 378 | 158 to 564 | 297 to 587 | It waited for an election. |
| Under a pause | 1,225 and 2,241 | 2,216 and 3,000 | 2,673 and 3,000 | The paused controller led every shard. |

In the burst the mean controller computed for 3.3 cores, was in the kernel for 2.0, idled for 1.8 and lost 0.6. Its shards took 1.0, the history 0.7 and the collector 0.65, in 3.6 GB. The mean site machine computed for 1.1, was in the kernel for 0.7, idled for 1.55 and lost 0.5.

1. **The burst no longer queues at the controllers.** Its median halved, and stayed level for all ten seconds.
2. **The two seconds after the cut had medians of 1.7 and 0.8 s.** The bare probe then took 90 / 424 ms too, so the controllers' tunnels were full. Each took in 30 MB, mostly by TCP.
3. **After a pause the tunnels were full for two seconds more,** and the bare probe's median was 330 ms. The links' threads took a whole core.
4. **One controller led all twelve shards at three of the four pauses,** since one that has restarted is given none for 20 s.

## After the mends of faults and cuts

9. Does `national-event` survive the loss of a whole data centre, on six controllers in three zones?
10. What do the mends of pauses, of repeated cuts and of the storm's work change at two million?

Each ran once, on `2cc90a39a`.

### Five million on six controllers: a collapse that does not end

There were 149 site machines, and 6,000 links to each controller. The audience joined in about 80 s, and the kick-off's burst passed. **When two controllers vanished amid the second burst, the other four stored nothing more, and still did not 125 s later.** That was 70 s after the last request. The sites refused 1.75 million requests, and kept their pictures. We fetched no verdict.

| At a surviving controller | Before the loss | After it | With no request left |
|---|---|---|---|
| Packets a second, in | 22,000 to 33,000 | 37,000 to 60,000 | Not read |
| Writes to its disk a second | 2,200 to 2,500 | 900 to 1,600 | 3 |
| Cores of the links' threads; of handshakes | 0.35; 0 | 1.0; 0.2 | 1.0; 0.15 to 0.35 |
| Cores of the shards | 0.7 | 0.25 | 0.2 to 0.35 |
| Idle cores | 2.4 to 2.9 | 2.1 to 2.7 | 1.9 to 3.1 |

An unserved fleet sent more than a working one. The controllers' own messages waited in the same tunnel, so they went unheard for seconds, and gave their shards up. After 3 s without service every agent also dialled all six controllers, which doubled the links.

### Two million, with two lanes in each agent

| p50 / p99, ms | The limit | The wait | Of that: the lab's delay | To delivery | To the answer |
|---|---|---|---|---|---|
| `short-evening`: all requests | 13 / 44 | **45 / 334** | 0.2 / 15 | 43 / 311 | 0.2 / 8 |
| In calm | 13 / 31 | 24 / 108 | 0.1 / 7 | 24 / 104 | 0.1 / 4 |
| In the burst | 15 / 47 | 72 / 274 | 0.2 / 15 | 70 / 266 | 0.3 / 7 |
| On unstarved machines | 13 / 34 | 42 / 350 | 0.1 / 11 | 40 / 319 | 0.2 / 6 |
| Every link halved | 1.0 / 21 | 68 / 688 | | | |
| `restarts`: all requests | 18 / 109 | **358 / 6,816** | 0.2 / 3,178 | 311 / 6,717 | 0.2 / 57 |
| A link's cut | 1.0 / 29 | 9.5 / 169 | | | |
| An operator's cut | 18 / 109 | 1,196 / 3,015 | | | |

`short-evening` had the quietest hosts of any run so far, so part of its gain is theirs. Nobody was refused for overload, and no leader changed. `restarts` followed on the same machines, whose controllers then lost 10 to 38% to their hosts, and it refused 7,531 requests as cut off.
They had 2 and 4 `priority` findings. All six were raises that came 8 to 11 s late while the first audience joined. Five were on one machine, which the first run found 95% busy.

| When the site machines had finished | Half | 90% | The last | Why the last was last |
|---|---|---|---|---|
| The first audience, s | 29 | 39 | 58 | It was 95% busy. |
| Every link halved, ms | 69 | 202 | 421 | It was 95% busy. |
| The burst of 10 s, s | 10.09 | 10.14 | 10.20 | It lost 20% to its host. |
| Six operator's storms, ms | 109 to 2,879 | 218 to 3,000 | 371 to 3,000 | They waited for the controllers. |

In the burst the mean controller computed for 3.3 cores, was in the kernel for 2.3, idled for 1.7 and lost 0.5. The mean site machine computed for 1.4, was in the kernel for 0.9, idled for 1.4 and lost 0.3.

1. **The evening's p99 is now eight times the limit,** from 19 to 70 times. The four seconds after the cut set it: the first had a median of 0.6 s, while the bare probe took 30 / 342 ms.
2. **`restarts` is worse than in the run before, and the tunnels were not full.** Medians of 1 to 5 s lasted until about 12 s after a restarted controller listened. One run on noisier hosts cannot say which change did that.

The samples show two causes. One controller led every shard after each fault, and 30,000 questions a second then filled its datagrams' thread, since standbys no longer rested. And leaders passed shards on 32 times for a queue that the fault had brought. [Both have mends](a-records-way.md#a-standby-rests), which came after that run.

## What stood in the way then

1. **Two survivors that are near their limit [do not recover](a-swamped-controller.md).** Synthetic sites show it at 5,600 sites on three controllers, and not at 4,000.
2. **A fault within seconds of a restart** leaves one controller with every shard, and a cold one with the only other vote. Requests then wait for seconds.
3. **A cut of every link** sends 3,000 large records by TCP, which fill the controllers' tunnels for a second. On a site machine, 50 sites' cuts take [48 to 80 ms](less-work-in-a-storm.md) at p99 even on a quiet host.
4. **A burst's median is five times the limit,** and a calm one's twice. With quick synthetic sites the controllers hold a record for only 9 ms of a burst, so most of that is the site machines' own work.
5. **A machine that is slow, or loses half its cores to its host,** has 1.7% of the viewers, and so sets the p99 alone. It also raises viewers late while its first audience joins.

## With the log's links mended

Each question was written down before its machines were borrowed. All these runs had an MTU of 1,500, real disks and a link for each site.

11. Does `national-event` now survive the loss of a data centre on six controllers, at an ordinary MTU?
12. A controller's shards wait for a core for as long as they run. Which priority ends that? [Real time does](real-time-for-the-log.md).
13. What do these and the mends of a starved lane change at two million, with default settings? Does real time for the shards help through faults?
14. What gives way first, on the way to 15,000 sites and 500,000 changes a second, on three, six and nine controllers? Synthetic sites are enough for that.
15. With all these mends, do the three scenarios keep every promise, run after run? Site machines had a third of a core idle while their first audience joined, so they get six cores.
16. Does five million ride the loss of a data centre on nine controllers, which have 4,000 links each?

### Two million

The first four runs shared 60 site machines of four cores. Their builds had counters of messages, which are not in the product.

| p50 / p99, ms | The limit | Joins | Links' cuts | Operators' | Promises |
|---|---|---|---|---|---|
| `restarts` | 16 / 80 | 69 / 6,193 | 9 / 367 | 565 / 3,015 | Kept |
| The same in real time, by a script | 19 / 89 | 54 / 1,401 | 10 / 272 | 241 / 627 | Kept |
| `short-evening`, likewise, with one lane | 20 / 72 | 65 / 1,368 | 80 / 1,049 | | 13 `priority` |
| With two lanes, and the product's real time | 21 / 115 | 62 / 1,982 | 80 / 2,007 | | 22 `durable`, 37 `priority` |

The findings that we read were all at the sites of one machine, which lost 44% of its cores during a start. In the third run its standby owned them, and dropped reports that the lab could not see. In the fourth its agent and forwarder stalled at the cut, so the standby's fallbacks took over 5 s to be stored. The one that we followed took 5.7 s, and was not lost.

The last six ran on two fleets, A and B, of 60 site machines with six cores, with the lab's defaults. Their build was a trial merge. It lacked three later mends to [the agents' contact](one-leader-left.md), and had [one change](unlanded/receipts-when-asked.patch) that was then taken out. No run was left out.

| p50 / p99, ms | Fleet | The limit | Joins | The same on unstarved machines | Links' cuts | Operators' | Promises |
|---|---|---|---|---|---|---|---|
| `short-evening` | A | 24 / 77 | 77 / 545 | 71 / 506 | 55 / 279 | | Kept |
| | B | 14 / 79 | 38 / 532 | 30 / 108 | 56 / 299 | | Kept |
| | A | 23 / 113 | 59 / 1,227 | 48 / 844 | 55 / 1,093 | | 812 `priority` |
| `restarts` | B | 14 / 49 | **29 / 224** | 27 / 167 | 8 / 91 | 153 / 307 | Kept |
| | A | 23 / 175 | 84 / 8,344 | 65 / 6,521 | 9 / 181 | 586 / 3,015 | 1 `budget`, 139 `priority` |
| | B | 17 / 96 | 41 / 1,458 | 34 / 676 | 10 / 1,008 | 182 / 844 | Kept |

**In both broken runs, the eleven findings that the lab printed were at one machine's sites.** That machine lost 50 to 70% of its cores to its host throughout the run that we looked at, and its lab's viewers ran up to 4.3 s late. We did not read the other findings. A's controllers also lost 11 to 23% on average, and B's 2 to 7%.
Nobody was refused for overload, and no leader changed without a fault while a scenario played. The three `restarts` refused 0, 4,829 and 162 requests as cut off. Only the first was a measurement by the lab's own standard.

| p50 / p99, ms, in the first run of each | The limit | The wait | Of that: the lab's delay | To delivery | To the answer |
|---|---|---|---|---|---|
| `short-evening`: in calm | 21 / 70 | 39 / 243 | 0.1 / 9 | 38 / 239 | 0.1 / 6 |
| In the burst | 31 / 72 | 105 / 569 | 0.1 / 16 | 104 / 561 | 0.3 / 10 |
| `restarts`: between storms | 14 / 47 | 27 / 180 | 0.1 / 11 | 26 / 167 | 0.1 / 10 |
| In a storm, with a fault | 14 / 50 | 32 / 252 | 0.1 / 12 | 31 / 244 | 0.1 / 11 |

| When the site machines had finished, in those runs | Half | 90% | The last | Why the last was last |
|---|---|---|---|---|
| The first audience, s | 18; 12 | 24; 20 | 29; 33 | It lost 28% to its host; it was 94% busy. |
| Every link halved, ms | 57 | 131 | 313 | It lost 26%. |
| The burst of 10 s, s | 10.20 | 10.25 | 10.42 | A controller lost 29%. |
| Six storms by link, ms | 6 to 8 | 11 to 20 | 59 to 102 | It lost 38 to 62%. |
| Six operator's storms, ms | 42 to 223 | 137 to 272 | 193 to 341 | It lost 40 to 62%, after an election. |

| Cores of the mean machine | Computing | Kernel | Disk | Idle | Stolen | Threads |
|---|---|---|---|---|---|---|
| A controller in the burst | 3.1 | 1.9 | 0.45 | 1.1 | 1.4 | Shards 1.0, the history 0.6, the collector 0.6, links 0.4 |
| In a storm, with a fault | 2.9 | 1.9 | 0.3 | 2.7 | 0.15 | Shards 0.7, compilers 0.4, links 0.3 |
| A site machine in the burst | 1.7 | 1.0 | 0.1 | 2.7 | 0.5 | Lanes 1.0, the lab 0.45 |

### Five million

All three had 149 site machines, 20 ms from controllers in three data centres that are 10 ms apart.

| p50 / p99, ms | Six controllers, site machines of four cores | Six, of six cores | Nine, of six cores |
|---|---|---|---|
| The build | The mended links | Also real time, and the lanes' mends | As in the last six runs |
| The limit | 28 / 54 | 46 / 913 | 29 / 89 |
| All requests | 80 / 8,225 | 138 / 113,246 | **78 / 2,507** |
| In calm | 51 / 205 | 92 / 85,459 | 54 / 360 |
| In the bursts, before the fault | 80 / 259 | 102 / 113,770 | 72 / 537 |
| In the burst, with the fault | 367 / 9,568 | 25,035 / 113,246 | 257 / 4,293 |
| 600 links' cuts | 20 / 111 | 17 / 86 | 24 / 159 |
| An operator's cut of 600 sites | 259 / 375 | It never fitted. | 124 / 319 |
| Refused as cut off; for overload | 129,306; 39 | 1,176,430; 320 | 9,724; 4 |
| Findings | 4 `priority` | 151 `budget`, 63,274 `priority` | 15 `priority` |
| The most that a controller lost to its host, with the fault | 17% | 56% | 35% |

**None kept every promise.** In the first and the third, the findings that the lab printed were all raises that came 8 to 11 s late while the first audience joined. In the third, leaders were changing then, on controllers that lost a third of their cores.
**The second stored little for nearly two minutes.** One survivor had lost 55 to 70% of its cores since before the fault, and passed 15,000 packets a second each way, where calm needs 23,000. Once its neighbour had gone, half of the shards needed its vote.

| When the site machines had finished, with nine | Half | 90% | The last | Why the last was last |
|---|---|---|---|---|
| The first audience, s | 25 | 27 | 42 | It lost 48% to its host. |
| The kick-off's burst of 15 s, s | 15.1 | 15.2 | 18.6 | It lost 42%. |
| Half time's burst of 10 s, s | 10.9 | 11.4 | 19.2 | It lost 51%, and met the fault. |
| The links' cuts, ms | 22 | 81 | 179 | It lost 59%. |
| The operator's cut, ms | 260 | 294 | 394 | It lost 63%. |

In the burst with the fault, the mean controller computed for 1.9 cores, was in the kernel for 1.7, waited for its disk for 0.4, idled for 3.0 and lost 1.0. The mean site machine computed for 1.4, was in the kernel for 1.2, idled for 1.9 and lost 1.3.

### Where it breaks

Synthetic sites with standbys ran on 40 machines, 10 ms from controllers of eight cores, from a cold start. The load then rose in steps of 8 s. Each row is one run, with the counters in its build, unless it says otherwise.

| Sites; controllers | Links of each | Outcome |
|---|---|---|
| 6,000; six | 6,000 | It carried 500,000 requests a second, and refused none. |
| 15,000; nine | 10,000 | The start never ended. |
| 6,000; three | 12,000 | The same, in three runs: with real time, without it, and with a first mend of the copies. |

| Requests a second, on six | 28,000 | 100,000 | 200,000 | 300,000 | 400,000 | 500,000 |
|---|---|---|---|---|---|---|
| A store in the usual second, p50 / p99 in ms, at the median of five site machines | 26 / 48 | 34 / 81 | 46 / 109 | 49 / 108 | 54 / 139 | 51 / 597 |
| Cores of a controller, without its history | 2.0 | 2.5 | 2.7 | 2.9 | 3.3 | 3.7 |
| Thousands of its packets a second, in and out | 42 | 63 | 70 | 68 | 73 | 77 |

**Links give way first, and not requests.** Records gather, so eighteen times the requests need under twice the packets. But each link costs some seven packets a second in calm, and more when answers are late. These machines' tunnels pass 60,000 to 100,000. Past that, the controllers' own round trips grew to between 1 and 10 s, with cores idle. Reno adds to that queue, since such a tunnel drops nothing.
Three controllers had started 5,600 sites four times from 20 machines, so the limit is not sharp.

## What stands in the way now

1. **A controller whose network is full does not recover until the load or its host lets go.** The sites' questions alone can fill it, and the log's links wait in the same queue. That takes about 10,000 links on these machines, or 6,000 on one that loses over half its cores. Fewer questions for each site, or a network of their own for the controllers, would move it.
2. **The hosts set the tail.** The bare probe's own p99 was 49 to 175 ms at two million. One machine that loses half its cores has 1.7% of the viewers, and it was behind every finding that we read there.
3. **A request's median is two to four times the limit, and its p99 at best 4.6 times.** Nearly all of it is before delivery. A store takes 26 ms at the median for synthetic sites in calm, at a round trip of 10, and 34 to 50 in a burst, when sites ease off to spare the tunnel.
4. **A cut of every link** takes 55 ms at the median, since a machine plans 50 sites, and then sends 3,000 records of 3 kB by TCP.
5. **An operator's cut waits for an election** when its controller fails at that moment, which takes 40 to 220 ms at the median. A restarted controller is handed no shard for 20 s, so the next fault finds one leader with all of them.
6. **At five million, the first audience still has late raises,** while cold controllers change leaders.

Not tried: a real loss of power, a partition of a region, 5% loss at full size, a restart of the whole fleet at the peak, a restore at full size, `lost-agents`, and homes with several screens at full size.
