# The sites' CPU in calm

The goal was 9 cores for all sites at peak, standbys and forwarders included, from 16 to 31; the floor is 4.7. **It is missed.** An agent and its standby take about 30% less,
but the forwarder has grown, and the sum has fallen by only 15 to 18%. All figures are ms of CPU a second, on busy virtual machines on which 0.3.0 would need 26 to 28 cores.

## Whole processes at peak density

Two site hosts of four cores, 83,000 viewers each, with pre-touched heaps of 800 MB. One run each, with a figure for each host. The new build, `750c5ffd`, has other work too, such as real-time threads.

| | Owner | Standby | Forwarder | All, as cores for 2 million |
|---|---|---|---|---|
| 0.3.0, reports sent singly | 755, 686 | 273, 200 | 239, 213 | 28 |
| Now, singly | 537, 456 | 151, 131 | 354, 316 | 23 |
| 0.3.0, bundled | 690, 579 | 250, 197 | 245, 201 | 26 |
| Now, bundled | 505, 467 | 132, 134 | 324, 285 | 22 |

## Step by step

The lanes' threads alone, for 55,000 viewers, with two agents and their standbys on one 8-core machine. All builds ran under Shenandoah at ordinary priority, in turn, once or twice each.
Runs in which a standby took sites over are left out of the standby's columns.

| | Owner, singly | Owner, bundled | Standby, singly | Standby, bundled |
|---|---|---|---|---|
| Before | 432-537 | 471-516 | 192-209 | 176-209 |
| [Rows](viewers-in-rows.md) alone | 470-498 | 356-398, after a takeover | 176-181 | |
| And [reading at the tick](reading-at-the-tick.md), with the short way for reports | 299-303 | 353-354 | 105-107 | 124-128 |
| And sites at rest, and the short way for check-ins | 332-371 | 318-371 | 72-94 | 82-95 |
| Floor | 80 | 80 | 18 | 18 |

The machine's speed drifted by a fifth between runs, which hides the last step's gain for an owner. Joins' p99 in these runs was 41-210 ms before and 64-144 after, and followed the lab's own lag.

The smaller changes were switched off for 500 ms at a time within one run, 40 times in random order. An owner then took 370 and 377 with all of them, and a standby 83 and 89.

| Change | Owner saves | Standby saves | |
|---|---|---|---|
| A site at rest is skipped at the tick, for up to 100 ms (`d5bae5ec`) | 7, 13 | 9, 11 | Kept |
| Routes are chosen again only when a presence has news (`5c0ba41e`) | -7, -2 | 3, 6 | Reverted (`e9aae829`) |

A resting site still looks at how well it hears its controllers at every tick, so a failure is noticed no later. Timers for each part of a site would be more exact, but
every part would have to know its own, and one forgotten would wait for ever; here it waits 100 ms.

Putting a lane's briefings and surveys on one grid (`54297bc6`) took an owner's frames to the forwarder from 380 to 347 a second. Those to the controllers stayed at about 505, against our guess.

## What stands between this and the floor

A profile of the owner with 55,000 viewers, sent singly, before the last two commits. Its lanes took 449 under the profiler.

| | ms a second |
|---|---|
| Requests and frames: wake-ups 37, reading TLS and installing 74, writing TLS 59, requests' datagrams 48, advancing woken sites 34 | 252 |
| The kernel handing over reports, at 1.2 µs each | 71 |
| Surveys, digests and the tick | 57 |
| Finding, checking and keeping reports | 46 |
| Outside the lanes: the collector's control thread 16, pulses 12, others 10 | 38 |

Reports are no longer the cost. Some 330 requests a second are: each wakes a lane three times and makes two TLS writes, in caches that other processes have emptied, and comes to about 0.7 ms.
The floor assumes 20 to 50 µs for each hop. A lane gets fewer than two requests in a tick, for three controllers, so even making them wait for the tick would hardly put two in a frame.
What is left to try is fewer hops: an agent and a forwarder in one process, and one pulse for a process in place of one for each lane.

A standby's lanes took 93: check-ins 30, of which 22 in the kernel, frames and wake-ups 41, and the tick 14. Its pulses and its idle collector took 30 more.
The forwarder took 267, with 181 in its loops and 50 in the syncing thread. It took 170 to 250 before its threads became real-time and its options changed; we did not separate those.
The lab's own viewers were not made cheaper. Sending singly, two thirds of their time is the kernel's.
