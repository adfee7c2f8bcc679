# What the lab's viewers cost

At 2 million viewers on 30 machines, the lab's own viewers took 13 cores, and they ran seconds late when many woke together. We wanted a third of that CPU, and a lag under 20 ms at p99.
**We reached neither.** CPU fell by a seventh to a fifth, and the lag through a cut from about 400 ms to about 50. A run whose lab was late now says that it is no measurement.

## The method

One process played 66,400 viewers on one thread, which is one machine's share of 2 million. It had one core, its compilers and collector included, against a real agent, standby, forwarder and controller on three others.
In 30 s every link was halved, and 18% of the viewers then changed channel within 5 s. It took 0.41 cores, or 12.3 for the fleet, so the rig shows the problem.

The machine was a VM whose other 28 cores were busy and shared its last cache. Equal runs differed by a third. The agents' code did not change, so the ratio to their CPU is the steadier figure.

## The floor

A C program that only sends 66,000 datagrams a second over loopback takes 1.0 to 1.15 µs for each in bundles of 44, 1.3 in bundles of 11, and 4.3 singly. The sender pays for cutting a bundle apart and for queueing at the receiver.
That alone is 2.1 cores for the fleet. The profile of the starting point gave these shares:

| Work | Share |
|---|---|
| Sending, in the kernel: 1.2 µs a datagram, so already at its floor | 22% |
| Sleeping and waking, 1,300 times a second | 6% |
| Receiving and dating datagrams | 5% |
| The thread that dates deliveries | 7% |
| Making reports, mostly cache misses; signing is under 1% | 18% |
| Handling answers and deliveries, and recording them | 11% |
| Timers, requests and the event loop | 9% |
| The compilers | 17% |
| The collector, the reading of drop counters and the rest | 5% |

The first four are 40%, or 5 cores. So a third is below what it costs to send every report as a datagram and to date every answer.

## Each change

Each row adds to the one above. The runs took turns.

| | Cores | Against the agents' | Lag p99, ms |
|---|---|---|---|
| Before (`457c3b4e`) | 0.41, 0.39, 0.34 | 0.52, 0.52, 0.50 | 435, 398, 16 |
| Viewers that are made in a row report in the same millisecond | 0.34, 0.32 | 0.46, 0.47 | 29, 79 |
| Less inlining (`9bbe41de`) | 0.31, 0.30 | 0.47, 0.46 | 92, 44 |
| A beat of 4 ms for all reports, late ones too, and no waking between (`82981707`) | 0.26, 0.36, 0.27 | 0.43, 0.44, 0.45 | 32, 47, 56 |

With the profiler attached, the first row had 0.41 cores and 381 ms, and the last 0.38 and 324. In one run each of the first, second and last rows, the starved agent dropped just over 2% of the reports, which fails a run.

- **Order in memory** is the main gain. A viewer used to draw its millisecond at random, so each report touched pages of its own. The time spent on fetching viewers fell by a third to a half.
- **Less inlining** halved the optimising compiler's time, from 1.1 to 0.6 s. The total cannot tell that from noise. We kept it because a storm is when that work competes with the viewers.
- **The beat** hardly cut the wakings, against our guess, since each request and answer still wakes the thread. Requests keep their own millisecond. Lanes of under 16,000 viewers keep the old way, so a simulation's seed plays as before.
- **A heap that is touched first.** Only fleets of over 200,000 had one. Without it, a run of the same viewers was 1,100 ms late at p99, with an eighth of its thread's time in page faults.
  A wake of 9,600 viewers was 1,191 ms late without it, and 121 and 348 with it. Fleets of over 8,000 now get one.

## What lost

These were flags, so no commit holds them.

| Trial | Result |
|---|---|
| Shenandoah, for huge pages and short pointers, which ZGC lacks here | The lane took a tenth less, but the process 0.47 cores against 0.41, and the lag was 641 ms. |
| Only the quick compiler | 0.36 against 0.34. The lane lost more than the compiler saved. |
| No proactive collections | 0.44 of the agents' CPU in both runs, as before. |

## Why a crowd still makes it late

A mass wake at 66,400 viewers asks for 13,000 requests in one millisecond and up to 20,000 renewals a second later, and each is several datagrams. The lane was 667 ms late at p99.
We expected cold code, or the signing of new tickets. But interpreted and quickly compiled code was 4% of the samples, and tickets did not show. The kernel was 41%, and the rest was flat.
One thread cannot do that in 20 ms: its first datagrams alone take 13. Only more threads would, with cores of their own.

With a whole cluster on the same four cores, the lag at p99 was 30 ms through `short-evening` at 11,000 viewers and 34 at 34,000.

We did not build these:

- **Reports ahead of what has arrived** would make the lag look small. But the wait would move to the confirmations, and reports would speak of a loss that had ended.
- **Receive offload at the agent** would spare the kernel most of its work. Real viewers do not share an address, so it would flatter the product.
- **Reading in batches, with the kernel's stamps attached,** would save at most 3%, and needs a socket layer of the lab's own.

## Saying so

The lag counted a site's whole wake as one task, and reports outnumber requests 180 to 1, so late requests could hide behind a good p99. `request_lag_ms` now counts each request, with the time for which its Welcome lay in the lab.
Lateness does not change the exit status, because tests must pass on two cores and assert no speed.

Playing the lab in network namespaces also showed a controller that "listened" 0.0 s after its restart. The runner had reached the port of the dying process. It now waits to see that port closed first.
