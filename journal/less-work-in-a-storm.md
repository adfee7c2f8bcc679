# Less work in a storm

## The problem

At full size, 50 sites on a machine of 4 cores held a cut of every link after [71 ms at the median and 259 at p99](where-the-time-goes.md), and in the next second the median request took 0.9 s.
[Spreading the work](a-storm-on-all-cores.md) had filled all four cores, so only less work could help.

We played one such machine: an agent, its standby, a forwarder and the lab's viewers on four cores, with one controller and the runner on others. Every link was cut to 50, 30 and 20% of need, 10, 15 and 20 s after the first audience.
A sampling profiler gave this CPU for the first 130 ms of each storm, on a host with a load of 60.

| ms, for the three storms | | What it was |
|---|---|---|
| Senders | 145, 127, 166 | Four fifths was the kernel, at about 5 µs a datagram. Spare copies ran between other sites' first tellings. |
| The lane | 117, 116, 115 | It was never idle. A quarter was summaries and planning, which began when its patience of 50 ms ran out. |
| The forwarder | 83, 69, 45 | A frame, a sync and two answers for nearly every site. About a quarter was for the lab's watch. |
| The standby | 61, 57, 35 | Half was moving its sessions. |
| The crew | 33, 15, 12 | Planning |
| The lab's viewers | 3, 4, 10 | They got no core. |

In the first storm a third of the lane and the forwarder ran in the interpreter. The kernel's sends alone put the floor at about 19 ms for 15,000 moves on four such cores.

## What we built

1. **Cuts go to the forwarder eight at a time,** and are answered together. The standbys' copies still leave first.
2. **Chores, planning and spare copies wait for as long as the storm gets further,** up to 150 ms.
3. **Methods that loop over a site's viewers are compiled after a few calls.** The JVM wants 100 calls however long the loop is, and a rehearsal on a busy machine had not yet made so many.
4. **A spare copy asks for no second Confirm.** Released clients ignore the mark.
5. **A cut gives a busy lane its real time back,** for 150 ms at most once a second. One storm on a lane that seems to have been demoted took 349 ms, between two of 69 and 62. Demoted threads also have nice -5.
6. **The forwarder warns the lane's pulse thread.** A lane that is behind takes turns of 20 to 50 ms between looks at its sockets, and a cut needs two looks. On an overloaded lane the first took 19 to 121 ms. The turns are now short until the cut is told.
7. **The lab reads its sockets in dated batches, fills its bundles, and sends a channel change ahead of its backlog.** Its lag is measured as before.

## What it gained

The old build (`2af6ca436`) and the new took turns three times, on a machine of 32 cores that ran four such trials side by side, with data in memory. The host withheld at most 3.5 core-seconds of a run's 1,000. The seeds were the same each time.
Semicolons divide the runs, and commas a run's storms. The new build also had that hour's other changes, none of them on a cut's path.

| p99 until viewers hold it, ms | Before | After |
|---|---|---|
| 50 sites of 667 | 101, 98, 69; 113, 105, 75; 105, 118, 67 | 80, 66, 48; 72, 57, 53; 75, 63, 60 |
| 5 of 50 uneven sites amid a burst, four times | 57, 37, 31, 40; 36, 26, 31, 34; 40, 60, 19, 57 | 16, 14, 11, 14; 13, 17, 12, 17; 16, 13, 12, 15 |
| 75 sites at 2% loss | 182, 156, 120; 304, 177, 128; 199, 151, 167 | 162, 117, 119; 155, 134, 90; 175, 116, 110 |
| One site of 50,000, to half and then to 30% | 103, 56; 59, 83; 67, 107 | 47, 60; 48, 73; 48, 59 |
| The median request of the 250 ms after a storm at 50 sites | 416; 471; 383 | 136; 128; 152 |
| The lab's part of that | 397; 395; 353 | 20; 26; 16 |
| The lab's cores | 0.37; 0.40; 0.37 | 0.29; 0.30; 0.30 |

An earlier comparison had only changes 1 to 4 and the lab's reading. It took the storms at 50 sites from 88, 102, 66; 118, 78, 68; 107, 105, 62 to 98, 65, 49; 92, 76, 66; 80, 60, 49, and that request from 548, 506, 553 to 307, 328, 246.
Nice -10 for the serving threads and the lab's then took the joins' p99 from 514, 464, 566 to 306, 373, 281, and did nothing for the cuts. We did not separate the changes further, so the burst's gain is that of 5 and 6 together with the rest.
One of those lossy runs of the new build had a `priority` finding, while the lab ran 375 ms late. Its history was not kept.

**`calm-cuts` did not gain:** 23, 22, 29 ms before, and 22, 22, 24 with changes 1 to 4. Its first link storm, 6 s after the first audience, sets that p99, and the later ones take 10 to 18. We believe that the rehearsals, which now rest, have not ended by then.

## The second after the cut has two causes

On one machine it was the lab, as the table shows. **At full size it is the way to the controllers.** With changes 1 to 5 and 7, the median request of that second took 1,720 ms, and of the next 840.
On the one host whose history we read, the lab sent those requests within 24 ms at the median, and next to nothing was stored for 2.2 s.

Each controller received 14 to 27 MB a second, against 4.7 in calm, and up to 106,000 packets in and out, which is all that its tunnel carries. The threads of its TCP links took a core and waited for two, while its shards did less than in calm.
By reading, a cut fits no datagram, so it takes the link, and the site's later steps follow it there. It is repeated whole on that same link until the link has lagged for 250 ms, which is about three copies. Late datagrams are then copied to the links too. We have not counted these, and have mended none.

## What lost, and wrong guesses

- **Nice -10 for the lab's whole process** starved the nodes of two cores behind the lab's compilers. Cuts took up to 19 s.
- We had expected tables by cohort to gain. At 667 viewers most cohorts have one or two members, and the cost is the kernel's and the cache's for each viewer.
- We had suspected the review after the cut of holding up requests. It is about a tenth of a lane for a second.

## What stands in the way

**The goals of 50 ms for 50 sites, 100 at 2% loss and 50 for 50,000 viewers are missed,** except by some warm storms. A warm storm keeps four cores busy for 48 to 60 ms, of which the kernel's sends are about a third.
The standby could move its sessions later, and the lab's watch could take rules in place of rows; each would save about 4 ms. At 2% loss the lab confirms too late for the agent to know whom to tell again, so all get a spare copy.
Only a multicast datagram for each cohort would remove the sends, and we did not build it.
