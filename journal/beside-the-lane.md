# Reading and sending beside the lane

**This is not in the product.** It is kept as [a patch](unlanded/beside-the-lane.patch) that applies to `2cc90a39`, for [the reasons at the end](#why-it-was-left-out).

**The problem.** The kernel's work for viewers' datagrams was [a fifth of a calm lane](riders-without-a-survey.md#what-the-profiles-showed), and more in a wake. The reports' socket holds 10,000 datagrams with a buffer of 4 MiB, which is 200 ms at 50,000 viewers. It overflowed in every wake, and in most starts of 50 sites.

## The design

- **`ReadAhead`** empties a busy socket every 4 ms, into a ring of 2 MiB. The lane takes from the ring and then reads the socket itself, so it needs no signal, and never waits for a thread that has lost its core. Below 8,000 datagrams a second no thread runs.
- **`Outbox`** hands a turn's small datagrams to the threads that already send cuts. The lane sends them itself if they are under eight, or if 256 are still unsent. Ticks go this way too, so the batch's own replies are deleted. A probe's train is large, and keeps its order.

| Option, not built | Why not |
|---|---|
| A reader that the lane signals, and that then wakes the lane | It adds two wake-ups to each tick, and a starved reader would hold up reports. |
| Verifying beside the lane too | A key is in its viewer's row, which the lane changes. The hash is under 1% of a lane. |
| Fewer Ticks | Each report would be dated earlier, and the window of fresh reports has no time to spare. |

## What it gained

`863a072a` and `7c678f20` ran in turn on a quiet machine of 32 cores, with seeds 8201 to 8203, one lane and data in memory. Each scenario had eight cores. The cores waited 10 s for their host in the first run, and about 1 s in the others. The promises were not checked, and the two parts were not timed apart.

| In each run | Before | After |
|---|---|---|
| 50 sites of 667: the lane's ms a second in calm | 361, 324, 342 | **264, 259, 263** |
| Its whole agent's, without compilers | 378, 338, 355 | 373, 366, 373 |
| The lane's in a burst | 629, 630, 651 | 593, 542, 550 |
| Its whole agent's | 642, 674, 697 | 749, 693, 697 |
| Datagrams dropped in that run | 5,044, 4,625, 2,739 | **0, 0, 0** |
| 50,000 wake: p50, ms | 1,160, 1,210, 1,059 | **612, 446, 533** |
| p99 | 4,724, 2,509, 1,957 | 1,016, 1,172, 2,489 |
| Datagrams dropped in that run, which also kills the owner | 146,387, 162,755, 50,066 | 2,388, 4,660, 0 |
| The lab's worst lag in the wake, ms | 210, 200, 152 | 410, 311, 476 |
| 50,000 in a burst: p99, ms | 423, 272, 275 | 801, 332, 199 |
| Homes of three: p99, ms | 370, 1,979, 46 | 4,624, 505, 2,278 |

The work moves to other cores and does not shrink, so a machine with no idle core gains only the ring. In the last two rows both builds [wait for viewers in doubt](ten-evenings.md#the-tail-of-the-homes), which hides any effect there.
We did not find which socket still drops.

The tester's script of a burst on a lane of 125,000 ran beside these. Before, it passed twice, and once gave no verdict because its crowd lagged by 1.1 s. **After, its crowd lagged by 1.8 to 2.6 s in all three,** so there is no verdict. We did not trace that.

## Without that wait

Both ran again on `71449058`, with the wait taken out, in turn, with seeds 8101 to 8103 and a shorter wake that kills nobody. The machine's 32 cores waited 366, 114 and 1 s for their host without the patch, and 190, 126 and 2 s with it. So only the third pair is a fair one.

| In each run | Without | With the patch |
|---|---|---|
| 50,000 wake: p50, ms | 3,614, 2,279, 1,139 | 1,373, 1,034, 632 |
| p99 | 6,299, 3,432, 2,306 | 2,200, 1,587, 1,019 |
| Datagrams dropped in that run | 199,587, 146,155, 56,771 | 4,679, 0, 6,392 |
| The lab's worst lag in the wake, ms | 346, 254, 199 | 556, 445, 520 |
| 50,000 in a burst: p99, ms | 335, 954, 252 | 241, 324, 222 |
| Homes of three: p99, ms | 273, 407, 36 | 95, 101, 34 |
| Their lane's ms a second in calm | 481, 588, 485 | 492, 447, 431 |
| The crowd's lag in the script of 125,000, s | set-up failed, 4.8, 1.3 | 21.6, 23.7, 2.7 |

## Why it was left out

It halves a wake's p99, and ends most of the drops that [spoil three evenings in ten](ten-evenings.md). But no cut was timed with it, no promise was checked, and it was never attacked on real processes. A second reader found these by reading, and reproduced none.

- **Routine answers can go ahead of a cut.** The sender threads take the smallest burst first, and an outbox's parcel is as small as any.
- **Those threads are urgent,** and Ticks would keep them busy all evening. That may be why the lab and the crowd, which share their cores, lag more in every pair that has figures.
- **A reader that loses its core hides up to a batch.** The lane then takes newer datagrams from the socket and believes that it has caught up. A link filter drops a report that is no newer than its last.
- **Small datagrams to one viewer can overtake each other** on two threads, and released clients have not been tried with that.

Try `ReadAhead` alone first, and give the outbox an ordinary thread of its own.
