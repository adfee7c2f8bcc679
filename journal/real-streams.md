# Receiving real transport streams

## The problem

The receiver had met only ffmpeg's plain output. Eight trials with what broadcast streams have besides all failed on 0.3.0. The figures before are from those earlier trials; I measured those after with the same scripts, on one shared machine.

| The stream | Before | After | What mends it |
|---|---|---|---|
| One packet in 200 sent twice | 161 of 200 pictures damaged | At most one | `PacketReader` |
| Datagrams of 1,472 bytes | 31% loss on a clean cable | No loss; 234 pictures in 10 s | `PacketReader` |
| Two programs' maps on one PID | Nothing plays | 183 pictures in 8 s | `ProgramFinder` |
| Every picture marked for random access | 43 of 200 damaged | At most one | `VideoSyntax` |
| Open-GOP HEVC from two encoders | 66 of 204 out of order | 0 of 207 | `VideoSyntax.breakLink` |
| Radio with a clock every 20 ms | Gaps of 190 ms | 35 ms, as sent | `ClockReading` |
| SCTE 35, HbbTV and programme information | Dropped | Passed on | `Cue`, `Opaque` |
| The lower tier lacks English | French in another codec on its PID | Each PID keeps its track | `OutputPids` |

They have one cause. The receiver knew one kind of thing, a frame at a place in a list, and dropped or misread the rest. Now a stream is taken apart into four kinds of `StreamPiece`, of which one is "not understood". Each question has one owner: which packets are real, which program, where a decoder can start, which PID, and which time.

## The decisions

Options that lost were weighed and not built, unless a figure is given.

**Key frames are told by the picture's headers** in MPEG-2, H.264 and HEVC, and by the indicator only in other codecs. To distrust an indicator that is set on two pictures in a row would need no codec, but then nothing is left to start at.
A key frame needs its parameter sets, since the last tier's do not fit. A predicted picture counts only with a recovery point too, because some encoders repeat the parameters on every picture. The forwarder shares the code, and can only veto a marked picture by its first packet.

**An entered CRA picture becomes a BLA picture.** That changes one byte a slice. An end-of-sequence unit would also reset the count, but lets the decoder discard the old tier's waiting pictures.
Over 12 splices between tiers of one size whose encoders began 1 or 2 s apart, 6 showed 19 to 38 wrong pictures without the change, and none did with it. Up to 4 pictures are lost either way: those that lean on both groups.

**The first listed program that is really sent is played.** The first listed alone fails for a service cut from a multiplex with its whole PAT. The first to be heard would differ from join to join. My first draft gave an absent program 1 s to show itself. By reading, that outlasts the 400 ms that the old tier waits, so a move would replay pictures. Now it gets 250 ms, and the full second only while frames come that no map accounts for. Packets are kept meanwhile.

**What is not understood goes on packet by packet.** Gathering all sections would keep a splice from cutting one, but would drop whatever is neither frames nor sections, and a cut section only fails its checksum. SCTE 35 is the exception, since its times must move with the pictures.
Programme information names its service by number. So the output takes the stream's and program's numbers at each channel change, where it had always said 1, and no table needs rewriting. They do not change between tiers, where a new program could restart a player.

**Tracks are matched by codec and language.** By the sender's PID fails for separate encoders, which all count from 256. A track without a match gets a PID of its own, and the old one falls silent: the viewer loses sound rather than get another language or noise.
A channel change matches by codec and order alone. Matching languages there would silence a player that had chosen the first track, whenever the new channel has only the second's language.

**Clock readings are pieces of their own**, written in packets without a payload. That costs 75 kbit/s towards the player at 50 readings a second. A reading that comes inside a picture waits for it, for at most 100 ms, or the picture would look late.

**A repeated datagram is known by its checksum and its counters.** My first draft remembered 15 datagrams. Filler repeats every 16, so after a loss it took three good datagrams of 380 for repeats. It remembers four.

## What fails

Open-GOP H.264 has no picture like the BLA. Between tiers of different sizes, or of encoders that count alike, all 72 splices were clean. Between tiers of one size from encoders that began apart, ffmpeg 5.1 lost up to 16 pictures and showed up to 4 wrongly.
To mend that, every later slice header would have to be renumbered. I judged that a greater risk to the commonest codec than the fault. [A later fix](bugs/open-gop-h264-splice.md) did it, and mended the programme information below.

The forwarder's tap still needs the indicator and whole packets in each datagram. Without them it cannot time a move to a key frame. Programme information of a tier with another service number is passed on, but names a program that the player does not have.
