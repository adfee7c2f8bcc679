# A record's way through the controllers

## The question

At full size a calm request took 35 to 40 ms against a limit of 16, and one in the burst 160. The shards' threads waited for a core three times as long as they ran, beside idle cores.
One machine does not show that. So, on three controllers of eight virtual cores with synthetic sites 10 ms away: how much of the wait is owed to packets, to threads, to their priority and to the collector, each by itself?

## The method

Fourteen machines of four cores played the sites, each with an owner's and a standby's links. Logs were on disks. A controller's host stole 0.1 cores or less unless a row says otherwise, against 1 or more at full size, **so these runs do not show what a starved host does.**
Machines differed by a factor of two. A request's figures are those of the middle one of the sites' machines, over the whole run of 30 s. Timers in a throwaway build gave the stages inside a controller.

- *The evening* has 3,000 sites and 2 million viewers. Every link is halved, and 84,000 requests a second follow.
- *The match* has 6,000 uneven sites and 5 million viewers, with 210,000 requests a second and no cut.

Unless a table says otherwise each row is one run, since a run costs two core-hours. Differences under a fifth mean nothing.

## The floor

A plain UDP echo passed 70,000 datagrams a second each way through one such machine, with nothing added to the round trip. Two controllers are 2 ms apart at the least, and a sync takes 0.5 ms. So a store can take 12.5 ms.
The machine's tunnel takes 1.3 cores at almost any load, since it sends larger batches when it is busy.

| In the evening, before any change, p50 in ms | Calm | The second of the cut | The burst |
|---|---|---|---|
| Waiting for a round | 1.4 | 1.7 | 2.2 |
| The commit | 2.9 | 6.7 | 6.5 |
| A store, at a quick machine of sites | 15 | 26 | 23 to 31 |

**I had expected the controllers to be the evening's queue, and on unstarved machines they are not.** They held a record for 9 ms of the burst. The median request took 22 ms on the quickest machine of sites and over 200 on the slowest, through the same controllers. With six such machines in place of fourteen it took 200 on all.
Nor did a cut's 3,000 records queue there, from which I wrongly concluded that the slow second after a cut is the sites' own.

## The match, which does fill them

| Each adds to the row above | A request, p50 / p99 in ms | A controller's packets a second, in and out | Its shards: cores running; waiting | Memory, GB |
|---|---|---|---|---|
| As it was, but for the standbys' rest | 145 / 3,650 | 134,000, with drops | 1.7; 4.3 | 7.2 to 10.0 |
| One thread for each family of shards, and segments as large as the path takes | 169 / 1,925 | 98,000 | 1.4; 0.7 | 6.6 to 7.8 |
| Memory taken with the audience | 146 / 1,517 | 105,000 | 1.5; 0.6 | 5.6 to 6.3 |
| Sites ease off | 63 / 290 | 90,000 | 1.4; 0.6 | 5.8 to 6.1 |
| **Small segments again (kept)** | **64 / 571** | 108,000 | 1.4; 0.6 | 5.8 to 6.2 |
| The same with one controller dead | 87 / 712 | 119,000 | 1.5; 0.6 | 6.3 |

### Sites ease off

Sites gathered only once their wait had doubled and grown by 40 ms, and then sent two appends in a round trip. So the queue had to be twice as long as the gap that would end it. Each datagram also repeated the unanswered steps, which made a queue dearer still.
And they hardly gathered at all while the leader's thread was on time, since they took its slowest commit for the disks' doing, though a sync took 0.7 ms.

A request waits for half a gap, but for all of a queue. So the gap is now three times the queue, from 10 ms on, and holds even when nothing is under way. The leader says whether its disks explain its commits. A tenth fewer records then carry the same requests, with a commit of 15 to 20 ms in place of 40 to 50.
I tried no other factor. A pace set by the leader would not mistake a site's own slowness for a queue, but needs a regulator there; a site that is slow itself gains from fewer records too. In the evening the middle machine's requests took 56 / 363 ms with easing and 38 / 428 without, in one pair whose first run lost more to its hosts. **So it may cost the evening's median some milliseconds.**

### One thread for each family

[Shards left their family's thread](sharing-a-commit.md) when it was crowded, which was needed while they planned. Each round then woke twelve threads and was cut into more packets. Crowding went by the clock, so waiting for a core counted as work.
The twelve threads did store more for the first four seconds of the match, 49,000 appends a second at one controller against 31,000, and then the tunnel overflowed. **A leader's one thread is now the first limit,** at some 30,000 appends a second on these machines, and beyond it records only grow.

In the evening's burst the shards went from 1.4 cores and 11,700 switches a second to 1.2 and 5,500. Requests were no quicker, and a commit took 5 to 15 ms in place of 6 to 8.

### Memory

The soft limit [grew whenever collections were dear](blind-store.md#the-heap), which is in a burst, and all the more on a starved host. Taking that memory cost up to 0.56 cores just then, though on these unstarved machines no store was clearly slower for it.
It now follows the audience, at 1.3 kB a viewer, and rises only as the memory comes, 16 MB at a time. In the evening a controller has 2.75 GB in place of 4 to 5.8, and takes none in the burst. Its collector takes 0.25 to 0.3 cores there in place of 0.15.

**The goal of 1.5 GB is still missed.** A controller makes 175 MB of garbage a second in calm and 480 in the burst. No place makes over a tenth of it: the cipher 10%, and dozens of protobuf messages and builders 1 to 3% each. Only a store without generated messages would cut it to a third.

### A standby rests

A standby asked five times a second for a lease that it needs only if its owner fails. It now asks once a second while that owner is well. That took a controller's datagrams in calm from 13,800 a second each way to 9,900, and did not change a store's time. A fallback just after an owner's death waits a round trip for its lease.
The first version rested right after a stall too. Its estimate of a late answer then stayed high for long, so it missed a pause of the controllers, and took over from an owner that had noticed it. `StandbyTest` found that.
I then took it out again, since a request took 1,052 ms in `AgentFailoverTest`, whose limit is 1,000. That was wrong: of nine other seeds, one has such a request with it and one without. That tail is not traced.
Without it, `restarts` at full size had a median of 358 ms in place of 48, though other changes and worse hosts came with that. Its faults leave one controller with every shard, and so with all 30,000 questions a second. That one's datagram thread was full, and its socket dropped up to 38,000 in 3 s.

### No copy behind an unread one

At full size the controllers [did get a flood after the cut](less-work-in-a-storm.md#the-second-after-the-cut-has-two-causes), which synthetic sites on quick machines had not made. By one controller's byte counts, the sites sent about twice what was then replicated.
A large append was repeated on its own link until that had lagged for 250 ms, though a link loses nothing. `LongTailTest` counted two such copies. Now none goes until an echo shows that the last was read. One that a controller reads and drops waits up to 200 ms longer for its repeat. The gain at full size is not measured by itself.

### Room for a herd

In a full-size run that collapsed, one controller closed 82,000 connections, up to 4,300 a second, and each caller dialled again. Callers that wait for their handshake counted as strangers, who get an eighth of the process's files: 2,500 there. They may now stay until three quarters of the files are in use.
With 1,400 files, a real controller closed 1,125 of 1,300 waiting callers before, and closes 426. That this closed the 82,000 is inferred, and the gain at full size is not measured.
Collectors took one to two cores in that run. We take it that much was held, and that 640 MB of room was too little, so the room is now at least what is held.

### No handover for a fault's queue

In that same run a pause left one controller with all the shards, and a steady queue of about a second in its network. That passed for a slow path, so it handed its shards on 2.5 s later. Each handover waited in the same queue with its shard stopped, for 0.6 to 4.5 s, and the queue went along.
A delay within 12 s of a voter's being down now counts as one that comes and goes. The gain at full size is not measured.

## What lost

| Trial, in the evening | Result |
|---|---|
| Real-time priority for the shards, the datagrams and the log | They no longer waited for a core, but the tunnel and the kernel's workers did, for 0.2 and 0.8 cores. A store took 15 to 16 ms in calm and about 33 in the burst, which is no gain, in two runs. Both had a few changes of leader with no fault, as only one of five others did. |
| G1 with a young generation of 200 MB, and huge pages | Pauses of 20 to 54 ms, and a tenth less CPU on the shards. I had expected huge pages to gain far more, since the profile is mostly cache misses. |
| JDK 25, whose ZGC has generations | The same CPU, and 3 GB in place of 4 |
| Reading datagrams only every 0.5 ms, and two threads for the links in place of eight | 0.1 cores less in calm, and no change in a store's time |
| Segments as large as the path takes, between controllers | 18,000 fewer packets a second in the match, and the same median. It gains nothing at an ordinary MTU, and needs a way back when a path begins to drop them. |

## The shard that stood still

[One shard stored nothing for 7 s](where-the-time-goes.md) in one run at full size, on a starved host. It did not recur in these runs, and **is not traced**. Its own thread, which it no longer has, is one suspect, and [a starved voter](a-starved-voter.md) another.
A leader now logs what each follower has when it has committed nothing for a second, and when it resigns. A replica logs when its thread has stood still for as long.

## What stands in the way

| Cores of one controller, in the evening | Calm | The burst |
|---|---|---|
| The shards | 0.6 | 1.2 |
| The datagrams' thread | 0.33 | 0.4 |
| The links | 0.26 | 0.35 |
| The log; the collector | 0.1; 0.05 | 0.1; 0.25 |
| The history's process | 0.25 | 0.9 |
| The tunnel, and the kernel's workers for it and the disk | 1.3 | 1.3 |

Three controllers so take 4.1 cores in calm and 7 in the burst, against goals of 2.5 and 4. A datagram costs its reader 20 to 30 µs here, and a record its leader's thread as much again. Half of the first is the kernel and waking. The rest is spread evenly over some thirty objects for each site and link, of which none is still in a cache when its site next speaks.
