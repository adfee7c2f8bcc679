# Starting a node, and the cold start

## The compilers

A cold start is mostly compilation at the sites. We tried the JVM's options on 120 sites with 80,000 viewers, all on one 8-core VM, one run each unless two are given.
The hosts' stolen time varied, so trust the CPU more than the seconds. The last column is the CPU that a busy agent's optimising compiler threads had used by the end.

| Agents and forwarders | Cold start, s | Agents' cores afterwards | Compiler, s |
|---|---|---|---|
| As in 0.3.0 | 18.1, 17.4, 18.3 | 1.49, 1.62, 1.39 | 6.7, 6.2 |
| **Less inlining (kept)** | 14.2 | 1.36 | 3.9 |
| One optimising thread, and no profiling while it is busy | 18.6 | 1.70 | 11.3 |
| Both | 19.9 | 1.55 | 7.6 |
| Thresholds eight times as high | 18.3 | 1.69 | 4.8 |
| The quick compiler alone | 17.6 | 1.69 | 0 |
| The serial collector | 26.6 | 1.53 | 8.3 |

The column flatters the rows with several threads, since the JVM ends idle ones. The whole process used 37 s before and 28 s with less inlining. I feared slower code, and could measure none.
Halving the limits again took the compiler from 4.4 s to 3.5 and changed nothing else, so we stopped.

With 125 sites on each 4-core machine, less inlining gave 28 s between runs of 24 and 42 without it, while up to 29% of those machines' time was stolen. That proves nothing.

**The goal of 15 s is not met on 4-core site machines.** On those same busy hosts, 0.3.0 took 48 s, this design 51, and 43 with a rehearsal of 36 cuts. In the first two runs one machine's agent, standby and
forwarder spent 33 and 18 s in the optimising compiler, but the rehearsal took back some 5 s in each process. We keep the 300 cuts, since they halve the first storm's time. The lab's viewers compile for
another 14 s on the same cores, and the viewers that have joined soon take half the machine.

On the 8-core VM, less inlining and a rehearsal of 40 cuts gave 10 and 13 s. A later build took 20 and 16 s, with the controllers' compilers and their API's warm-up using over a quarter of the machine as the viewers came.
We did not separate that from the longer rehearsal.

## The class archive

`tiercast --make-class-archive` plays `ClassTour`, which starts a controller and a shadow site, and has the JVM archive the classes that they loaded. A service does it by itself, in the background, for its next start.
It takes 25 to 60 s, and leaves 200 MB. A forwarder's start and first 40 rehearsed cuts then took 6.2 s of CPU, against 9.4 with no archive at all, not even the JDK's.

It cannot be made when the release is built, because it fits only one build of one JDK, and on JDK 17 only one path. Its name is therefore a sum over the JDK's binary and the jars, so an upgrade of either
simply finds none. We ran that across JDK 17 and 25. A list of classes in the repository would have gone stale, and one written by a node's first run would have helped only its third.
The lab does not make one, since a short run would lose more than it gained.
