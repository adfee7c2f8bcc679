# One stream out of several groups

A player that changes group decodes garbage until the next key frame. Tiers may also differ in PIDs, in B-frames and in how late they arrive,
and channels in their clocks.

| Option | Verdict |
|---|---|
| Pass packets through, and cut at the key frame's packet | Not built. The old tier's last frame is cut short, counters jump, and other PIDs look like a new program. |
| Always delay the output by a fixed time | Not built. Every channel change would pay the delay. |
| Take the stream apart into whole frames, and write it anew | Kept. It costs one frame of delay. |

**The cut is made by presentation time.** With B-frames, a tier's key frame is decoded 80 ms before that of a tier without, so by
decoding time an aligned splice looks like time running backwards. Whichever tier reaches the splice first waits up to 400 ms.

**A frame ends when the next begins.** Stuffing in a packet would tell that a frame sooner, and the first draft used it. But a multiplexer may stuff
anywhere, and then every frame would be cut short. Stuffing is now trusted only for the last frame of a group that has stopped.

What real streams add to this is in [real-streams.md](real-streams.md).

## Measured

ffmpeg 5.1 encoded two tiers that differ in size, PIDs and B-frames. Spliced in both directions, with one tier 200 ms ahead, level or 200 ms
behind, all 150 pictures had the timestamps and checksums of a clean decode (`DecodedSpliceIT`). mpv showed all 150 of such a stream, and
ffplay played it without an error. VLC was not tried, since it refuses to run as root.

## What fails

A player does not follow a change of codec, so [a viewer keeps to one](one-codec.md). Sound is spliced by whole PES packets, so up to one may be lost.
