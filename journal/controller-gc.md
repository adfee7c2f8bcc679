# The controller's collector

A pause holds up every cut on the controller, and a long one looks like its death. The heap is about 0.8 GB of primitive arrays, with
some 160 MB/s of garbage. Set-up and hardware are in `record-pipeline.md`. Pauses are all safepoints in 40 s at peak, with four storms and a burst.

| | Commit | Mean pause | Longest, by run | Memory (PSS) |
|---|---|---|---|---|
| G1, 10 ms target, tenuring after one collection | `f6ec99d` | 2.1-2.6 ms | 14, 14, 11 ms | 2.3-2.4 GB |
| Shenandoah | `4a18af8` | 0.4-0.5 ms | 4, 6, 6 ms | 3.9-4.1 GB |
| ZGC | `4a18af8` | 0.2-0.5 ms | 16, 1, 16 ms | 4.2 GB |
| ZGC, soft limit of 2 GB | `f6ec99d` | 0.2 ms | 6, 3, 7 ms | 2.2-2.3 GB |

On this machine G1 and ZGC gave the same times for cuts (21-50 and 19-44 ms), and G1 had the better worst join (35-46 against 63-102 ms) and
cold start (5.1-6.6 against 6.6-7.7 s). I nearly kept G1. What decided it was G1 on bad days: 24 to 42 ms in a cold start, when nearly
everything survives, and 248 ms once on a VM whose memory had never been touched. On separate four-core machines the whole fleet saw 25 to 42 ms. Capping G1's young
generation at 2% of the heap still left 23 ms in a cold start of 400 sites, on a busy machine.

Shenandoah was not chosen because some JDK builds lack it.

ZGC has costs on JDK 17. RSS counts its heap three times. It gets no huge pages unless the kernel allows them for shared memory, so
pre-touching 4 GB took 6 s. Without the soft limit it fills whatever heap it is given.

## Again, on the full fleet

One run each of storms with no fault, on the same separate machines.

| | Time-to-fit p99, ms | |
|---|---|---|
| ZGC, JDK 17 (kept) | 40 | |
| G1 | 44 | 3,250 unprovoked changes of a site's controller, though one machine was slower in that run |
| Shenandoah, with huge pages | 55 | |
| Generational ZGC, JDK 25 | 54 | Stalls of 600 ms, whose cause we did not find |

I expected generations to win, since nearly all the garbage is young. The first column's differences are within the spread between runs, and the
last decided.

## Freezes while the heap grows

Calm runs on virtual machines had hundreds of unprovoked changes of a site's leader. A real-time probe sampled the pulse's thread every 3 ms, with its kernel stack, and timed itself on each core.
The host seldom stopped a core for over 25 ms. The thread was in `shmem_fallocate`, or at a safepoint that waited for another thread which was. ZGC commits memory on the thread that allocates, under one
lock, 32 MiB at a time for objects over 256 KiB, and a page's first use costs these machines up to 10 ms a megabyte. Filling the heap with small arrays beforehand had not helped, probably because ZGC takes new memory
before it regroups small pages. The heap grows towards its soft limit whatever the cluster's size, so this went on for minutes.

Each row is one run of 75 s on three four-core machines: a cold start of 3,000 synthetic sites, and two restarts.

| | Gaps over 28 ms from safepoints or `fallocate`, by controller | Longest, ms | Terms won, 13 of them at the start | The optimising compiler, bytes/s |
|---|---|---|---|---|
| ZGC | 50, 37, 25 | 1,097 | 123 | 41,000 |
| G1, with huge pages | 70, 68, 69 | 260 | 100 | 23,000 |
| Shenandoah, with huge pages | 2, 1, 0 | 68 | 36 | 21,000 |
| Shenandoah | 0, 0, 0 | | 32 | |
| ZGC, with memory supplied ahead (kept) | 5, 0, 0 | 95 | 60 | 41,000 |

The last column is `-XX:+CITime` over 24 simulation seeds. **I first chose Shenandoah** (`db55d6d0`), and it did end the failovers: 0 against 930 in a calm run with two-core controllers. But a
controller then compiled for twice as long, used 50% more CPU in that run, and took 40 s against 33 for the cold start. Joins after a restart were [three times slower](longest-join.md). Neither
`-XX:-ShenandoahLoopOptsAfterExpansion` (21,000) nor the default trap limits (32,000) closed the gap.

`HeapHeadroom` instead reads ahead in the file that backs ZGC's heap, which takes no lock. It stays a quarter ahead, at least 64 MiB, and goes at once to 0.7 MB for each site. With that the heap can
start at 32 MiB. It cannot win when 2 million viewers arrive within seconds of a start on untouched memory, so such a cold start still has freezes. Holding the soft limit down to what has been supplied might cure that, and was not tried.
The last row's run was longer, and had the changes below and other work too; a run before it, with real-time loops, still had 15, 2 and 6 gaps, up to 522 ms.

Two smaller causes went with it. A peer's other frames now count when its pulse is late, and the pulse's threads have real-time priority where they may. A failed peer sends nothing, so the simulated gaps of
`SuccessionTest` keep their limits; a loop that reads its frames late can delay the verdict by that lag. And `ShareTuner` judges nothing in a storm. No patience was added. These were not measured apart.

| One run each | 0.3.0 | Now |
|---|---|---|
| 360 sites for 45 s, two-core controllers: unprovoked changes of a site's leader | 930 | 0 |
| All 3,000 synthetic sites cut: terms won in the storm | 34 | 2 |
| There, the cut's record at p99; joins at p99, s | 2.2; 4.3 | 3.8; 5.0 |
| A controller of the demo on two cores, MB | 376, 378 | 354, 355, 449 |

Ending the failovers did not make that storm quicker. Its records came later, which is not explained.

## Two million viewers outgrow the headroom

A model's run of 0.7.0 at full size showed the heap growing from the 2.1 GB that were supplied at the start to 9.6 GB, in the cut and the burst. While `heap-headroom` took a core, the controller's disk writes fell from 1,400 a second to under 300.
So the quarter ahead came too late, and the supplying itself did the harm.

| Option | Why it lost or won |
|---|---|
| 3.3 MB for each configured site, at the start | It is the earliest. But three controllers on a laptop, with a large network and no viewers, would take all its memory. Not run. |
| Eight times what is left after a collection | Under ZGC that figure includes all that was allocated during the cycle, so rehearsals would inflate it. Not run. |
| Hold the soft limit down to what has been supplied | It trades the stall for collecting all the time, and would need tuning for ledgers that are about to go. Not run. |
| **5 kB for each viewer that the shards hold** | A real audience arrives over hours, so this is long before its burst. It stops at half of the heap's limit, where ZGC stops too. |

In [one pair of full-size runs](where-the-time-goes.md), that thread took 0.63 cores while the first audience joined, 0.06 in the shortage and under 0.02 in the burst. Under 0.7.0 it took 0.32, 0.21 and 0.30.
That pair also differs in the second commit, so the gain in waiting is not known by itself. A controller that restarts at the peak now touches all of that memory while it is cold.
