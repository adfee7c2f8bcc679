# Measuring a paced viewer's line

The published figures were of viewers that know their links. Our own receiver knew only what it received, and climbed by blind tries.
On broadband traces it lost 7.2% of its picture against their 2.2%, and was at its goal 60% of the time against 91%. The aims were 85% at goal there, and no more loss than the best baseline anywhere.

## Short tries

Cells are percent lost and percent at goal, on the tuning halves: three sites for 900 s, seed 1, before [priced rides](priced-rides.md).

| Rule | Synthetic | Wi-Fi | 4G | Broadband | Puffer |
|---|---|---|---|---|---|
| Before | 2.68, 97.1 | 4.05, 95.4 | 3.73, 95.6 | 7.53, 57.2 | 22.5, 46.3 |
| A: one overflow ends a try | 2.49, 96.8 | 3.51, 94.4 | 3.27, 93.2 | 5.25, 57.8 | 17.2, 40.5 |
| A, also for an outage | 2.44, 94.5 | 3.44, 93.2 | 3.22, 92.1 | 5.25, 57.8 | 16.8, 40.1 |
| That, down one tier only | 2.46, 97.0 | 3.55, 94.9 | 3.29, 93.7 | 5.50, 57.9 | 17.3, 40.8 |
| A and B: two overflows that agree | 2.44, 96.6 | 3.47, 94.2 | 3.19, 92.7 | 4.03, 59.2 | 16.6, 37.5 |
| The first probe alone | 2.62, 97.1 | 3.70, 95.4 | 3.45, 95.4 | 4.31, 71.2 | 21.0, 52.3 |
| A, B and the probe, uncapped | 2.42, 96.9 | 3.43, 94.6 | 3.21, 93.8 | 2.70, 81.5 | 16.8, 44.6 |
| **Those, and a channel change is a try for 5 s** | 2.39, 96.7 | 2.93, 93.0 | 3.17, 93.2 | 2.68, 81.4 | 16.5, 43.6 |
| One overflow always lowers | 2.21, 90.6 | 2.17, 79.5 | 2.21, 81.1 | 1.96, 82.2 | 15.3, 39.1 |

The last row nearly meets the aim for loss, but with 46 to 91 moves an hour and up to 15 points fewer at goal. Rule A for viewers that report capacity gained 0.1 to 0.2 points on the first four sets, and cost 2.6 points at goal on 4G and 5.9 on Puffer. Neither was kept.
The losing rules were switches in a working tree, and have no commits.

## What to measure with

- **A key frame's burst** costs nothing, but a multiplex of constant rate has no bursts. It was not built.
- **Padding up to the next tier** is true behind any shaper, but when it fails it harms the picture as a try does. It was not built.
- **A short train from the agent** crosses the line and not the uplink, and needs nothing of the encoder. Its spacing shows the line's rate, and not what other traffic leaves of it.

A train grows only until it has queued for a few milliseconds. Its reading goes into `bandwidth_kbps`, never below the tier, so the filter needed no new rule. An overflow is still reported as loss, from which the agent takes off what was lost upstream.
A train is about 200 times its request, so it needs a cookie for the viewer's address. The relay's viewers share a port at the site, and do not probe.

## On real packets

`tools/peers/lines.py` runs a controller, an agent, a forwarder and eight `watch` processes, under an evenly paced sender. Two such runs shared three cores, once for each column. A line is a `tbf` with a bucket of 3 kB and a queue of 32 kB unless it says otherwise.
Readings are the least, median and most. Damage is seconds in 100, leaving out the dips that make the faster lines probe. The policer is a limit in nftables, and the coalescing is the kernel's deferred polling.

| Line, kbit/s | Timed in Java | Timed by the kernel, as shipped | Damage before | Damage now |
|---|---|---|---|---|
| 520, with a tier of 500 | 502, 785, 23,353 | 511, 519, 536 | 13.4 | 0 |
| 1,030 | 1,004, 1,406, 28,195 | 1,021, 1,029, 1,272 | 9.4 | 0 |
| 1,500 | 1,149, 1,762, 48,166 | 1,463, 1,499, 1,728 | 13.6 | 0 |
| 3,000 | 2,109, 3,056, 15,516 | 2,930, 2,998, 3,085 | 14.4 | 0 |
| 6,000 | 557, 6,800, 29,641 | 5,869, 6,000, 6,615 | 0.2 | 0 |
| 12,000 | 1,742, 12,896, 115,600 | 11,886, 12,001, 12,109 | 0.1 | 0 |
| 24,000 | 2,906, 24,181, 71,295 | 23,412, 23,988, 24,803 | 0.1 | 0 |
| 100,000 | 9,413, 30,916, 148,681 | None | 0.2 | 0.1 |
| 1,500, a queue of 20 ms | 1,111, 2,137, 31,033 | 1,450, 1,499, 1,532 | 13.1 | 0 |
| 1,500, a queue of 2 kB | 1,610, 4,295, 19,760 | Two true ones, and then it rests | 12.1 | 6.7 |
| 1,500, a bucket of 10 kB | 1,449, 2,418, 119,465 | 1,441, 1,499, 1,880 | 13.2 | 0 |
| 1,500, a bucket of 30 kB | 1,492, 8,590, 153,402 | **1,499, 27,744, 27,744** | 14.1 | 8.3 |
| 1,500, a policer | 13,402, 32,629, 117,454 | None | 13.6 | 7.3 |
| 3,000, read every 4 ms | 2,128, 3,489, 40,384 | 2,259, 2,857, 3,435 | 11.4 | 0 |
| 12,000, read every 1 ms | 3,195, 12,415, 27,855 | 10,895, 12,283, 13,409 | 0.2 | 0 |
| 12,000, read every 4 ms | 1,198, 7,343, 97,604 | 7,255, 8,819, 12,577 | 0.2 | 0.1 |

**Wrong guess: that the time of reading a datagram would do.** A cold JVM on a busy core timed itself, and found 30 Mbit/s behind a policer of 1.5. So a machine whose kernel does not date datagrams does not probe.
The shipped estimator also needs four clumps, since three read 4,585 at the median on the last line.

**The deep bucket fools it.** A train was timed truly, probably while an overflow had left the bucket empty, and later ones that passed at once were then taken for a faster line.
Its three moves up were all blind tries in this run. If a move up for a reading overflows at once, probing rests.

The queue of 2 kB lost a packet of the stream to a train twice in an earlier run, and the probe then rested. Real Wi-Fi, other traffic on the line, and the agent's CPU for a train were not measured.

## In `compare`

`tiercast_receiver` runs `LineProbe` itself behind a model of those lines: a bucket of 3 kB, a queue that holds a train, and delivery every millisecond. Its links hold still within each second, which flatters a sample of 8 ms on a radio.
These steps are each against their own predecessor, on broadband's tuning half, where viewers that know their links are 87.2% at goal.

| Change | At goal | Datagrams a second for each viewer |
|---|---|---|
| No cap of three times the tier on a reading | 73.2 to 82.1 | |
| Stop once the lost tier is regained | 81.8 to 81.5 | 7.0 to 2.8 |
| Four clumps, and a lower bound for a train that is too quick to time | 81.6 to 82.5 | 3.2 |
| Double a train on a line that is known to queue | 82.5 to 83.1 | 3.2 |
| The last two, with delivery every 4 ms | 63.1 to 79.6 | 8.2 to 4.8 |

## Judged once, on the held-out halves

Seed 101, eight sites, 1,800 s, with priced rides.

| | Synthetic | Wi-Fi | 4G | Broadband | Puffer | 3G |
|---|---|---|---|---|---|---|
| Before | 2.67, 97.1 | 4.67, 94.1 | 2.34, 96.9 | 7.18, 60.4 | 28.7, 38.3 | 37.1, 28.8 |
| Now | 2.29, 96.8 | 3.91, 91.2 | 2.08, 96.5 | 2.13, 87.7 | 22.2, 31.3 | 33.7, 29.1 |
| The best baseline loses | 2.14 | 3.84 | 1.95 | 3.23 | 27.3 | 36.5 |

The aim at goal is met, and that for loss on three sets of six. The price is 3 points at goal on Wi-Fi and 7 on Puffer, half as many moves again on the first three sets, and uplink 5.7% above the optimum on synthetic links, where it was 2.4%.
