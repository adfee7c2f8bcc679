# Overhead is counted on the wire, once

## The problem

Three parts each had their own idea of a datagram's cost. This was found by calculation, and not on a link.

| Part | Added to 1,316 bytes of RTP payload |
|---|---|
| A manifest's tiers | 58 bytes, rounded to 4.5% |
| The forwarder's counters | 54 bytes |
| The monitor | It took 6% off the link, for headers that the tiers had already paid for. |
| An Ethernet link | 78 bytes, or 5.9%, since the preamble and the gap between frames take its time too |

So a site with no monitor could fill 101.4% of its link, and one with a monitor left nearly 5% unused in a cut, when room is dearest.

## The options

| Option | Verdict |
|---|---|
| Tiers cost their payload, and every budget has the headers taken off | Lost. Declarations, `uplink_mbps` and readings would each need the deduction, and every hand-written tier includes its headers. |
| Tiers and counters include all of it, and the monitor's share becomes 1 (`10a42ebe`) | Taken back. Stored catalogs keep their 4.5% until the next apply, so an upgraded site could have filled 101.4% of a measured link. It also changed every budget that a set-up from the 0.5.0 manual expects, and left nothing for the site's own control traffic in a cut. |
| **Tiers and counters include all of it, and the monitor keeps 0.94 as slack** | Chosen. `WireBytes` has the figures. Only monitored sites have that margin unasked, and `--tv-share 1` gives it up. |

## Costs

A Linux shaper counts only 14 bytes of Ethernet, so behind one a tier is charged 1.8% too much. A VLAN tag adds 0.3%, which needs `packet_overhead_percent`.

The lab's shaper had that gap too, so a full link passed 101.8% of its rate by the forwarder's counters. One run of `VideoIT` counted 0.4% over the budget in the second after a cut, while the queue drained.
With the whole frame charged, runs on busy cores still failed by 908 and 256 bytes, which is less than a datagram.
A cut leaves about 85 kB in the link's queue, and streams at 96% of the budget drain that over seconds. The link is full meanwhile, and a token bucket passes its rate plus its burst.
So the lab's link carried more than its monitor had reported, and the forwarder counted what arrived. The shaper now sets 1% aside for the burst. The check is unchanged, and the link is narrower.

I believed that 0.5.0 had such a margin by accident, and a second reader showed that it had none: a full link counted only 131 to 246 bytes under the budget there, and its streams, at 95%, merely drained sooner.
That reader also overfilled the streams by 10%, and both releases passed. The counters sit behind the shaper, so this test does not show that real bytes fit a cut link. Bystanders then lost 1.6 s of picture, against none in five plain runs and a bound of 2.4 s.
