# Against real peers

Every baseline in `compare` is our own model, and none has a buffer. `tools/peers` puts unmodified hls.js 1.7.5 in Chromium, boxes on a plain IGMP bridge, and Tiercast's own processes behind one token bucket, with the same encodes and the same cut.
The aim was a tenth of each peer's damaged seconds. **It was met only against the IGMP bridge, in a cut of the uplink that a monitor sees. hls.js lost less picture than Tiercast in two of the three cuts, and about as much in the third.**
[The performance page](../docs/performance.md#against-real-peers) has the table and the plot.

## Why hls.js wins

It plays 5 to 22 s behind live, and spends that buffer while it finds a lower tier. Tiercast's receiver has no buffer and no repair, so it loses whatever is lost, and then waits for a key frame.
With a monitor that wait is all of the damage, and no faster planning could shorten it. Closing the gap needs a delay at the site, from which the new tier's last key frame or a lost packet could be sent again.

A line has no monitor. Its fall takes two to three reports to show, and the move then waits for a key frame.

**An uplink that shrinks with no monitor is Tiercast's worst case.** Viewers are lowered one by one for what they receive, and 12 s later each tries a higher tier, which overfills the uplink for all of them again.
The probe cannot help, since its trains do not cross the uplink. One hold for the whole site after a try that failed upstream is the obvious next step. It was not built.

Tiercast wins in settling after a monitored cut, in the return to the top tier, and in uplink once viewers share a channel. There it also showed 2 Mbit/s during the cut, where hls.js showed 0.5.

## What was done to be fair

- Two of the cuts give each viewer a channel of its own, so that multicast saves nothing.
- hls.js has its defaults, the encodes without their multiplex's padding, true peak rates in its playlist, and each segment as soon as it is whole. It ran with segments of 1, 2 and 6 s. Low-latency HLS was not tried.
- The queue holds 100 ms of the cut link, and at least 32 kB, so that TCP is not starved.
- The kernel here lacks `netem`, so there is no round trip. That helps TCP, and Tiercast's controller too.
- Both bridges have fast leave, which helps Tiercast.
- Only Tiercast can use a link monitor, so it also runs without one.
- A multicast frame counts as damaged if one pixel differs, which is harsher than an eye. A stall counts for as long as the video's clock stands still, to 0.1 s. Frames that Chromium drops are not counted.

In the cut of the shared uplink, the IGMP bridge showed about a quarter of its frames whole. One channel of the four won the queue, probably because the head-end sends them in a fixed order. That was left in its favour.

| hls.js, by segment length | 1 s | 2 s | 6 s |
|---|---|---|---|
| Behind live, s | 5 | 8 to 9 | 20 to 22 |
| Stalled in the first run of each cut, s | 0, 0.8, 0 | 0, 0.9, 0 | 0, 0.7, 0 |
| Settled, s | 12, 6, 5 | 11, 11, 10 | 22, 17, 13 |

## Runs that were thrown away

The first runs started the multicast head-end 20 s into the video, as HLS needs. It sent those 20 s in a burst, which damaged pictures and lowered viewers before the cut. The column *Lost before* showed it.
All multicast runs of that version were dropped, and so was one run of hls.js beside them on saturated cores, which had not stalled.
