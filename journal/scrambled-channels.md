# Scrambled channels

## The problem

An operator's trial of 0.7.0, played by a model, found that a scrambled channel gave "Back shortly" while the site paid 6 Mbit/s for it.
The relay takes every tier apart into frames, restamps them and packs them anew. None of that works on a cipher text: DVB-CSA covers each
packet's payload, with its length, and the timestamps are inside.

## Options

- **A second, plain path** that delays one group's datagrams. It would need its own slate, splice, pacing and takeover, and a channel that turns scrambled
  in mid-stream would have to change paths. Not built.
- **Frames that keep their packets** (chosen). A scrambled frame has a guessed timestamp, from the sender's clock when it began, so the cache, the splicer
  and the pacer work as before. The one new rule is that the shift is 0: where a clear frame would be restamped, the output's clock jumps.
- **Keeping the sender's PIDs**, against mapping them as for clear tiers. An ECM could then collide with the output's map. Mapping needs two bytes rewritten in a
  descriptor, only at a collision, and spares a player new PIDs in a move.

## What follows from a shift of 0

- A clear stream starts again from a cached key frame after a parking or a takeover. A scrambled one would have to turn its clock back by up to 2.3 s. So it goes on at
  the delay that it had: after a parking at the next key frame, and after a takeover at the very picture that is due, as after 0.2 s of loss on plain multicast.
- Guessed times differ between tiers by their encoders' buffers. Splicing by them would repeat a few pictures, so the splice is between two key frames within 0.4 s.
- A start from the cache lies behind the last ECM, so each key frame carries that along.
- A box reads an ECM only when its table id flips. A first idea was a new map version at any move to other ECMs, but crypto periods often turn at a key frame, so that
  would hit ordinary moves. The version rises only if the id is the same and the content is not. No real access system has confirmed this.

## Measured

VLC descrambled what libdvbcsa had scrambled, with two keys in turn (`tools/boxes/pay_tv.py`), key frames 2 s apart, on three busy cores with data in memory.

| Pictures lost | Scrambled | Clear |
|---|---|---|
| A planned move, three moves with two players | 0 | |
| A cut, eight channels whose key frames are evenly out of step | 5 to 59, mean 31 | 2 to 56, mean 26 |
| The relay is killed: once, and at four boxes by a tester, a model | 5, and stills of 0.2 to 2.1 s | |

The first four cuts lost 57, 20, 53 and 53, and I suspected a missed key frame. They were chance. A cut can lose a little more than one interval of 50, in the clear too:
the old group ends before the new one arrives, and a key frame that falls between is lost. With no such gap, a sweep of all phases in a test loses one interval at most.

The forwarder must tell a scrambled key frame from sound, which has the indicator too, without tables. It asks for a clock reading in the same packet.
Random bytes passed that in the fuzz test, so the adaptation field must also be well formed.

## Is a forced cut within one interval?

The aim was that a move loses one key-frame interval at most, and VLC's 59 pictures are more than 50. I had put that down to the gap on the uplink. That was mostly wrong: a capture showed gaps of 19 to 51 ms.
VLC's loss followed the wait for the key frame up to 1.2 s, and from 1.5 s it was 5 to 12 pictures more. `measure.py cuts` therefore also records each line, descrambles it with libdvbcsa, and counts what ffmpeg decodes without a flaw.

| Pictures lost, on three busy cores with data in memory | Cuts | Mean | Most | Over 50 |
|---|---|---|---|---|
| On the line (12 s stolen) | 48 | 24 | 49 | 0 |
| In VLC, in the same cuts | 48 | 24 | 59 | 6 |
| On the line, in another run (0.1 s stolen) | 24 | 25 | 49 | 0 |
| In VLC with a buffer of 3 s, and told to drop no late picture, in those | 24 | 24 | 48 | 0 |

So the relay delivers what it should. My reading of the rest is that a software decoder holds its last few pictures until more arrive, and that after a long wait VLC drops those as late.

One excess is real. If the new tier's key frame begins in the gap, which by reckoning is so in one cut of 60, the gap's one or two pictures are lost beside the interval. `ScrambledStreamsTest` bounds that. These were weighed and not built:

- **Joining before the old group has stopped, or leaving it a moment later.** Either overfills the uplink in a cut, to save 40 ms of one viewer's 2 s.
- **Flushing the decoder with an end of sequence in the clear.** By my memory of its source, VLC reads that only once another start code follows, which would need an empty access unit. No hardware box was at hand to try such a stream on.
