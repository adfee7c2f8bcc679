# The first picture of a tier that the site lacks

## The problem

In an operator's trial of 0.7.0, played by a model, a change to a carried tier gave a whole key frame in 0.12 s, and any other in 1.35 s. Viewers accept about 0.43, and most
groups have one viewer.

## Choices

- **The relay upstream serves no site.** Another site's relay caches only what its own viewers watch, or would need every tier reserved, and its pair shares one port.
  This one joins a tier when it is first asked, so it needs no catalog, forwarder or disk, and two of them share nothing. The price is one slow change for each tier after its start.
- **It sends datagrams with their ages**, not frames. The site's cache is then filled as if the tier had always been carried, and the player, the splicer and scrambled
  channels need nothing new. The tables of the last 0.5 s go ahead, so that the key frame does not wait for the next ones.
- **The fetch meets the multicast at a clock reading.** Bare datagrams have no numbers, and equal contents prove nothing, since padding and filler repeat.
- **The site pulls**, 40 ms of its rate at a time. A server that pushed would have to be told of each cut. The rate is half of what the forwarder last said was spare, which is at most 0.3 s old.
  The fetch is not in the ledger: a record for it would cost a round trip to the controllers, and would let a convenience refuse a join.
- **The multicast waits during a fetch**, so that there is one cache. That is free for the first 0.3 s, since a stream is sent that far behind anyway. Hence the time-out.

## Measured

`first_picture.py --kbps 6000 --size 640x360 --rounds 20`: from an IGMP join to the end of a key frame at the box, with key frames 2 s apart and 10 ms to the server,
on three busy cores with data in memory. One run.

| | Mean | Range |
|---|---|---|
| With a server and ample room | 0.15 s | 0.11 to 0.27 |
| Without room, as before | 1.36 s | 0.09 to 2.30 |

That path is a proxy on loopback, so TCP's slow start is not in the figure. On a real one, I expect a few more round trips after an idle spell. Links are also marked
as control traffic, which these fetches are not.

## Found on the way

A viewer with no picture skipped a key frame that had begun just before its assignment and was not yet whole, and waited for the next. That was so without a fetch too.
It is too brief to have shown in a mean, and a sweep of phases in `FirstPictureTest` found it.

## With an ordinary player

The figures above were read at a socket. `first_picture.py` now has ffmpeg join, and the test judges the pictures that it shows. The same command, once, with 1.4 s stolen:

| Seconds from ffmpeg's join | A whole key frame | Its first picture |
|---|---|---|
| With a server and ample room | 0.15 (0.10 to 0.40) | 0.38 (0.25 to 0.64) |
| Without room | 1.23 (0.10 to 2.20) | 1.42 (0.28 to 2.40) |

The aim of 0.3 s was for the key frame. The player adds 0.2 s either way.
