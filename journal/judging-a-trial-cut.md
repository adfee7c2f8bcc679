# Judging a trial cut

## The problem

A model that [tested the inferred reading](testers/congestion-and-leaves.md) found two faults. TCP downloads held TV low for a minute and more, though packets went on being lost. And a small site whose queue steady traffic filled sometimes took its cut back, and stayed overfull for 10 minutes.

They have one cause. A trial was judged once, on a second or a few of packets, and had to end as a cure or a failure. A download's pause passed for the first, and a fall that was too small to prove passed for the second. A sweep showed the second to be far wider than the six seeds in 30 that were known: sites of two or three channels were hardly ever fitted.

## The design

| Rule | Why |
|---|---|
| `Relapses` counts all that is lost while a cut stands. If loss has come more than once, and is over an eighth of what was tried, the cut is taken back. | A loss is noticed at its worst, so the next seconds are mostly better by chance alone. The same test decides which earlier cuts go too. |
| A loss that has proved incurable is remembered while any of its size goes on. | It used to be forgotten after 10 s without a loss that called for a cut, and a download's seldom does. |
| A trial that cannot rule out a cure goes to half of the load, if the loss is 2% or more, or the queue is known to be shared. | The figure from before the cut has only 1.2 s of packets, and no wait sharpens it. A larger cut makes the fall larger than its error. |
| A trial that lessens the loss gives the shared queue's rate, and later cuts use it. | A failed probe loses a few percent. Taking 6% off TV's part of a large queue cures nothing, and shows nothing. |
| A reading follows the link only from a second after its cut. | Found by reading. At a site that took over a tick to fit, what still arrived replaced each deeper cut by a shallow one. The model had always fitted at once. |

## Figures

These are from the model in `CongestionControlTest`. Each column adds to the one before it. The first two rules were tried together, and with a longer wait for a trial in doubt, which the halving then replaced.

Of 100 seeds, so many lost packets for over 30 s of the second and third minutes:

| Channels, and the part of TV's need that fits | Before | Relapses, and a wait | Halving | The queue's rate | As kept |
|---|---|---|---|---|---|
| 2, a half | 98 | 95 | 5 | 0 | 1 |
| 3, a half | 77 | 41 | 2 | 0 | 0 |
| 6, a half | 23 | 8 | 0 | 0 | 0 |
| 6, a half, in a queue twice as fast | 91 | 59 | 3 | 1 | 0 |
| 12, a quarter | 47 | 36 | 6 | 0 | 0 |
| 6, a quarter | 57 | 70 | 3 | 1 | 1 |
| 3, a quarter | 94 | 95 | 18 | 7 | 14 |
| 2, a quarter | 100 | 100 | 31 | 19 | 34 |

At first a relapse needed two channels to lose in one tick. The last column counts any lost packet, which mended the last row below and cost the two rows above.

Seconds for which the site was low, as the median and the worst of 20 or 40 seeds:

| Loss that lowering does not cure | Before | Now |
|---|---|---|
| Bursts of 0.3 s every few seconds, in 300 s | 70, 187 | 13, 26 |
| Two downloads with a round trip of 40 ms, in 300 s | 10, 120 | 10, 32 |
| 32 such downloads | 7, 16 | 8, 41 |
| The head-end loses 3% of three channels, in 500 s | 10, 21 | 15, 31 |
| It loses 0.3% | 63, 440 | 11, 22 |

On real processes, six boxes drew 10.8 Mbit/s on a port of 24 beside two routed CUBIC downloads. TV was low for 11 of 100 s before, and for 15 s now, in one run each. So that run did not show the old fault, which takes luck.

## What it costs

A steady loss of 2% or more that nothing cures now often gets a trial at half of the load, for about 2 s and the planner's hold, every 10 minutes. That was 17 of 20 seeds for ten channels that lose 3%, and none before. Such a loss already spoils over nine pictures in ten.

## What is open, and a wrong guess

Where about 1.5 Mbit/s or less fits, a loss of a few percent is a datagram or two a second. That is too few for a further cut, and enough for a relapse. It is an expected failure in `CongestionControlTest`.

The first real rig had 16 downloads that began on the machine with the queue, and both builds stayed low for two minutes. That looked like the fault, but the queue dropped only 0.4 to 0.6% in all. Linux limits what a local socket may have queued, so those downloads probably took nothing that TV yielded, and lowering was a true cure. With two of them the queue dropped nothing. A download must cross a router first.
