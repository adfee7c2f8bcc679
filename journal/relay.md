# Serving boxes that know only IGMP

## The problem

Every receiver needed a Tiercast client, so no operator could put its subscribers on it. A box joins one address for a channel and expects one unbroken stream.
It sends no report, and hears no assignment or refusal.

## Who changes the tier

A throwaway prototype had compared the ways. Damage is pictures of 1,000 that ffmpeg, GStreamer and VLC lost in ten moves between tiers of two sizes.

| Way | Damage | Why not |
|---|---|---|
| nftables rewrites the address, and the tiers overlap | 760, 649, 804 | Two streams in one |
| The same with a swap | 10, 12, 285 | Fails with RTP or differing PIDs |
| BPF also mends the counters | 8, 4, 281 | Cannot wait for a late tier |
| The receiver's splicer, once for each box | 0, 0, 277 | 1.3 cores before any I/O, bursts of 50 Mbit/s, 257 ms of clock jitter |
| A relay with a ring of packets for each tier | 0, 0, 277 | A second splicer, without open groups, extra tracks or the wrap of time |

The prototype chose the last. I took the fourth and mended its two faults, since the receiver's splicer already knew the hard streams.
Its cost was in taking each tier apart once for each box. Now a `TierCache` does that once, frames never change, and a box's own timestamps are 19 bytes beside the shared frame.
Its bursts came from writing each frame whole. `PacedOutlet` sends a frame over the span in which it arrived, a fixed delay later, and writes its own clock.
The price is a delay of at least 0.3 s, since a frame must be whole before it leaves. The ring needed 0.15 s.

## Tickets and viewer numbers

| Way | Verdict |
|---|---|
| The relay has a token for the API | It could make any site's tickets, and a relay that starts at a cut-off site gets none. |
| Tickets in the ports table | Secrets in a spreadsheet, and a new export at each rotation. |
| The relay has the site's key | The process that reads subscribers' packets could speak for any viewer, as `critical`. |
| **The forwarder makes them** | It has the key and the table already. A relay's certificate gets only the listed rows' tickets, and a rotation needs no step. |

A viewer is a row, and so a screen of a line. Numbers made from a box's address would let one line make viewers without end.
The column is `igmp_device`, and not `device`, because an existing export with a `device` column would have turned its clients into boxes.

## Planned moves

I expected the forwarder's handoffs to be enough. In the first trial 4 of 12 moves lost 2 to 7 pictures. With key frames 2 s apart, the next one often lies beyond a handoff's 1.7 s,
and the forwarder then swaps 130 ms before it. A box's line carries one stream whatever the site draws, so such a move now borrows free room for under a second, and a cut takes it back at once.
A player also takes a key frame that was arriving as it heard its assignment. The two went in together, and no move has lost a picture since. At a full site the swap remains.

## A relay's death

| Way | Result |
|---|---|
| The kernel forwards the raw tier, behind a lease | In the prototype, stills of 1.2 s for 0.45 cores all the time. It has no slate, and jumps by the box's whole delay. Not built. |
| A restart alone | Stills of 2.8 to 4.6 s, since it waits for the JVM and then for a key frame. |
| A standby goes on from the frame that was being sent (`f18f1981`) | VLC stood still for 1.96 s, and ffmpeg decoded 48 pictures wrongly. A few lost frames spoil the rest of their group. |
| **A standby goes on from a cached key frame, under the same clock** (`eee80db4`) | 0.13 s and one wrong picture, with less code. The programme jumps by up to 2 s. |

I had guessed that the exact place would be the smoother one. The forwarder picks the serving relay, and keeps its notes in memory, so a takeover needs no agent.
With 667 streams it takes about 1 s, of which 0.3 s goes on opening sockets and sessions. I blamed cold code, but a rehearsal at the start (`040a1abb`) gave 1.11 s against 0.93 and 1.02, and is gone.

## Bad lines and streams

All lines share one IGMP socket, and a line that floods it is dropped by the socket's filter. Under 344,000 reports a second from one line, a neighbour lost no picture and another joined in 1.6 s.
A group may bring three times its rate and 2,000 pieces a second, since each piece is work for every box that watches.

Scrambled tiers are refused. Their frame headers cannot be read or restamped, and each tier has keys of its own, so a move would need a real box and its card to test.

## The slate

A player keeps its decoders, so the slate takes on the tracks of the programme that it replaces, and no table changes. One file of 82 kB holds three codecs of video and four of sound.
It is fed only as the box's backlog runs out. Otherwise each return from a cached key frame would add to the delay.
A box that is refused at its first join gets the tracks of some other channel at the site, which is a guess.

## Traps in testing

Players in one network stack hear each other's lines. GStreamer binds to every address, so each test channel needs a UDP port of its own. ffmpeg's RTP reader missed the first key frame in the one trial with RTP, and so had no quick start.

## What each player showed in 0.6.0

These come from `tools/boxes/measure.py` on four cores of a busy AMD EPYC, with key frames 2 s apart.

| | ffmpeg | GStreamer | VLC |
|---|---|---|---|
| Pictures lost in a planned move, with room for both tiers | 0 | 0 | 0 |
| The same between two picture sizes | 0 | 0 | 31 |
| Mean seconds to moving pictures, on a plain bridge | 1.44 | 2.86 | 3.03 |
| Through the relay | 0.51 | 1.89 | 2.00 |
| If the site did not carry the tier | 1.74 | 3.17 | 3.36 |
| Longest still in seconds, when the relay is killed | 0.21 | 0.17 | 0.18 |
| When it hangs | 0.70 | 0.70 | 0.78 |
| When it restarts with no standby | 4.6 | 2.8 | 4.3 |

For 667 boxes at 6 Mbit/s on 240 groups, the serving relay takes 1.0 core and 1.7 GB, and the standby 0.3 cores. A takeover then takes 1 s.
If the ports lack `tx-udp-segmentation`, that is 1.3 cores and 1.3 s, and about all that one relay can send.
