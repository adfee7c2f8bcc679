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
