# Real-time threads that spun

## The problem, and how we knew

In a model's trial of 0.5.0, a forwarder hung for about eight minutes and held both its cores. Its real-time threads, the governor among them, were waiting for Shenandoah's heap lock. On JDK 17 that wait spins and yields, and a real-time thread yields to no ordinary one,
so the lock's holder got no core. The fault came within eight starts on one core, and in none of eight under ZGC.

Earlier, [a controller's pulse thread had used 5.7 s of CPU](bugs/starved-controllers.md) on one core, under ZGC. That had another cause of the same kind. Netty's task queue lets a writer claim a slot and then fill it, and its reader spins in between.
`RealLoopTest` puts a real-time loop and an ordinary writer on one core. With Netty's queue the loop spun for 1.9 s on end, and with `ConcurrentLinkedQueue` it passes. We did not catch a controller in the act, but the mechanism fits the guess that was recorded then.

## Is real-time priority worth it?

Without it nothing can be starved, and the governor could go. Linux 6.12 also lets an ordinary thread ask for a short slice, which [had been tried](waiting-for-a-core.md) only without a high weight. We expected the two together to come close.

Each run had 18 sites and 12,000 viewers under ZGC, with 54 link cuts to 30%. All processes shared three cores of a virtual machine (Linux 6.18) with three busy programs, and their disks were in memory. The variants took turns, in this order. Times are in ms; the stage log's leave out the first storm.

| Urgent threads | All told, p50 | All told, p90 | Time-to-fit, p99 | Joins, p99 | The lab's lag, p99 |
|---|---|---|---|---|---|
| Nice -17 to -20, slices of 0.1 ms | 10.8, 13.7, 13.3 | 22, 21, 26 | 182, 125, 127 | 857, 4,981, 1,107 | 575, 4,833, 933 |
| Ordinary | 30.6, 29.1, 28.7 | 65, 63, 60 | 338, 428, 339 | 257, 237, 219 | 42, 25, 25 |
| Real time, governed | 8.9, 9.0, 9.5 | 11, 15, 13 | 71, 121, 70 | 162, 609, 243 | 94, 204, 159 |

A build ran beside part of the last run. A first run with real time, to try the set-up, gave 8.2, 14 and 131.

Real time is three times as fast as ordinary priority at the median, and five times at p90, so it stays, and with it the governor. Weight and slices got most of the way, but starved the lab's viewers far more, since nothing takes a weight back under load.
They would need a governor too, and would depend on how the host groups its services. That path is commit `835b9411`.

## A collector that does not spin

Small agents and forwarders had Shenandoah [for its memory](a-sites-memory.md). These are single runs of 60 s, with the rehearsal at the start and 40 viewers changing channel.

| Collector | Agent + forwarder, MB | Their CPU, s | Median stop, ms | Longest stop, ms |
|---|---|---|---|---|
| Shenandoah with `HeapLimit`, as in 0.5.0 | 105 + 94 | 25.1 | 0.2 | 12 |
| ZGC with `HeapLimit` | 350 + 256 | 23.3 | 0.0 | 1.1 |
| G1, young generation of 8 MB | 144 + 112 | 23.0 | 2.1 | 41 |
| The same with one worker | 140 + 119 | | 2.6 | 14 |
| **Serial, young generation of 8 MB** | **92 + 78** | **20.5** | 1.8 | 51 |

We first built ZGC, expecting some 180 MB a process. Its heap grows in large pages, which `HeapLimit` took for live data and allowed four times as much room.
The serial collector is the smallest and cheapest, and needs no `HeapLimit`, which is deleted. Its price is a stop of 2 ms every few seconds, and a rare full collection, which took 30 to 50 ms in the earlier trial; none came in this run.
That grows with the heap, so a node with over 3,000 viewers still needs `-Xms`, which selects ZGC.

Both collectors then took turns in three runs each, with 4 sites on the same three cores, 22 link cuts and no rehearsals.

| ms | All told, p50 | All told, p90 | Time-to-fit, p99 |
|---|---|---|---|
| Shenandoah | 5.2, 6.0, 4.7 | 12, 11, 11 | 62, 61, 54 |
| Serial | 6.5, 5.1, 4.2 | 9, 14, 13 | 116, 81, 62 |

The usual cut is as fast. The p99 was worse in each pair; it is the one or two slowest cuts, such as a first one through cold code, and we did not trace them.

## A wrong guess: that this was all

With the serial collector and the new queue, the one-core trial still failed, at its fourth start, and a repeat at its sixteenth. A thread dump showed a pulse in its first dial, at a line that loads a class. It had used 0.95 s, of which the first half second was all in the kernel, as yielding is.
We believe that it waited for a bucket of the JVM's symbol table, which yields without a limit. So the JVM has such waits of its own, under any collector, and no choice of ours removes them all.

What can be removed is a spin that nothing ends. The governor ended those of the lanes, but pulses were exempt from it, and under Shenandoah it spun itself. It now judges each pulse by that pulse's own use.

That passed eight starts, but a longer trial caught the governor itself at its first start, linking a method just after it had taken its priority. It now takes it only at its second review, when all its code has run once, and no thread has priority before then. In 34 more starts on one core, the longest spin of a pulse or governor filled one sample of 0.25 s.

## What holds now

- The governor ends any other thread's spin within two reviews, which is under half a second. On one core that can still make a node late.
- A node that is given Shenandoah takes no real-time priority, and says so.
- A loop's queues never make its reader wait for a writer.
- The units have `LimitRTTIME=5s`. Should some other spin outlast the governor, the kernel ends the node and systemd starts it again. We had rejected that limit because it kills, but a hung node is worse. It was not tried under systemd.

## Why the half second is no known issue

To every other node such a spin is a pause, under which the promises hold, and it is well short of the 2 s in which an answer is due. What was missing was a test of the bound on a real thread.
`RealLoopTest.aThreadThatSpinsLosesItsRealTimePriorityLongBeforeAnAnswerIsDue` spins as a lane and as a pulse under the real governor, and allows 1 s of CPU. No code changed, so it was not seen failing. `LimitRTTIME` is still untried under systemd.
