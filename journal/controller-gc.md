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
