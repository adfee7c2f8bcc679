# Serving players that know only HTTP

## The problem

A web player was charged once for its group, but fetched its own copy over the uplink. In a trial of the manual, thirty phones were charged 2.2 Mbit/s and would have drawn 66.
It also needed our JavaScript. VLC and Kodi can only open an address.

## Who may play

| Way | Verdict |
|---|---|
| A row in the ports table, found by the caller's address | Phones move, and a household shares one address. |
| The relay checks tickets with the site's key | The process that reads strangers' bytes could then make any ticket. |
| The forwarder checks them | A second copy of the rules for retired keys, and strangers' work on the loop that makes cuts. |
| **The relay says Hello with the ticket** | The agent welcomes only a genuine one, and no rule is written twice. |

Two things followed. The relay's UDP port had one viewer for each number, so a wrong ticket would have pushed the real viewer out. Now all that claim a number get its datagrams, and each reads what its own secret has sealed.
And the agent stops hearing an address after 1,000 bad tickets a second, which would have shut out the boxes too. So a failed check keeps one of 512 places for 5 s.

The agent refused any UDP viewer without a port. I first meant the relay to tell the forwarder its phones, but the list of ports reaches the agent only once a second. A flag in the Hello costs no round trip.
Any holder of a ticket can set it, and gains what it had through the agent's web port: a place without a picture.

## HLS of a spliced stream

Segments could be shared by all viewers of a tier, with a playlist for each viewer. That saves memory, but needs a discontinuity at each move, and a second splicer for the slate.
Cutting the viewer's own spliced stream needs neither, and ffmpeg, VLC, Kodi and hls.js lost no picture in a planned move. The price is 11 MB for each phone at 6 Mbit/s: 100 took 1.66 GB as HLS and 0.56 GB as TS.
Segments that refer to the cache's frames, and become packets only when fetched, would end that. I did not build it.

The stream is made in real time, so a first playlist must wait. With one segment it waits 2 s, but hls.js then stood still for 0.85 s just after its start, and once more in the next minute apart from the cut.
With two it waits 4 s, and stalled only at the cut. Each is one run. I took two. Shorter segments would not begin with key frames, which Apple's players ask for.

My first version dropped a segment as it left the playlist. A test that fetched every listed segment found the oldest gone, so they are now listed for 8 s and kept for 12.

## Measuring the link

A prototype had shown that acknowledged bytes over the kernel's busy time read lines of 3, 8 and 30 Mbit/s as 2.9, 7.8 and 28.7, where the kernel's own delivery rate read up to 660.
The relay plays every 16 ms, which would keep a connection with any longer round trip busy all the time. So TS is written every 250 ms, and one round trip is taken off each burst.
Late acknowledgements can still make an idle link look slow, so a link is reported as too slow only if it was busy for half the second. Time in which the player took nothing is left out, so a paused player is unmeasured and not lowered.
When two links of 8 Mbit/s fell to 1, both phones were lowered within 6 s and lost no picture. The links had no added delay, so the correction for round trips has only a unit test.

## Two relays on one port

Only the relay that serves listens. One that hangs keeps its socket, so the next shares the port, and a one-line BPF program sends it every new connection.
The notes carry each phone's clock and next segment, so HLS goes on. After a kill, ffmpeg lost 50 pictures, hls.js 62, VLC 130 and Kodi none, in one run each.

## The roofline

100 phones at 6 Mbit/s are 71 MB/s out and, on 40 groups, 31 MB/s in. A send of 180 kB on loopback took 36 µs, so 400 a second are 0.015 cores. Three copies of each byte add 0.017.

| `phones.py load`, three spells of 10 s | Cores |
|---|---|
| The floor for 100 | 0.03 |
| 100 as TS | 0.25 to 0.28 |
| 100 as HLS | 0.26 to 0.32 |
| The same with TLS | 0.36 to 0.38 |
| 400 as TS | 0.47 to 0.54 |

So each further hundred costs 0.09, against a floor of 0.027. At 400, playing took 0.29 cores, HTTP 0.13, reading the uplink 0.06 and the collector 0.03.
Playing costs most because each stream has a turn every 16 ms, which only boxes need. Longer turns for phones are the next step.

## What each player showed in 0.6.0

These come from `tools/boxes/phones.py` on three cores of a busy AMD EPYC, with key frames 2 s apart. Times include the program's own start, on a tier that the site carries.

| Mean seconds to moving pictures | ffmpeg | VLC | hls.js in Chromium |
|---|---|---|---|
| TS | 0.5 | 2.2 | |
| HLS, which waits for two segments | 4.1 | 4.4 | 5.1 |

None of them, nor Kodi, lost a picture in a planned move between tiers of one size. 100 phones at 6 Mbit/s on 40 groups take 0.26 cores as TS, 0.30 as HLS, and 0.37 as HLS with TLS. 400 take 0.52 as TS.
