# What the relay costs

## The problem

A site of 667 boxes at 6 Mbit/s should take at most 1.5 cores. With 240 groups that is 180 MB/s in, and 480 MB/s or 360,000 datagrams a second out, once null packets are dropped.
A prototype that sent each datagram by `sendmmsg` took about 1 core without a standby, and its standby in the kernel added 0.45.

## The roofline

Measured on one core of a busy virtual AMD EPYC, with one socket on one veth pair:

| Work | Each | Cores |
|---|---|---|
| 41,700 sends a second of nine datagrams as one packet | 4.2 µs | 0.18 |
| The same, cut up in software | 10.1 µs | 0.42 |
| Three copies of each byte in, and three out | 18 GB/s | 0.11 |

So the floor is 0.3 cores where ports can cut up UDP themselves, and 0.5 where they cannot.

## What it takes

`tools/boxes/measure.py load`, three spells of 15 s in each run. The relay's figure includes the boxes' own receiving, which veth runs on the sender's thread.

| | Serving | Standby | Both |
|---|---|---|---|
| A send every 10 ms (`f18f1981`), one run | 1.09 to 1.16 | 0.29 to 0.32 | 1.41 to 1.46 |
| **Every 16 ms**, three runs | 0.97 to 1.06 | 0.30 to 0.34 | 1.28 to 1.38 |
| The same with `--no-offload`, one run | 1.24 to 1.27 | 0.30 to 0.31 | 1.54 to 1.58 |

The forwarder takes another 0.27, since it reads the uplink for loss. The test's head-end, with both bridges' forwarding and the copies into the three readers' rings, takes 0.92, and I did not separate those.
It was at its limit, and in some spells sent up to 7% less than it should.

That is over three times the floor. In a profile at 10 ms, the kernel's sending was 38% of the serving relay, Java's playing 29%, taking tiers apart 18%, and the collector 8%.
No kernel function had over 3%, and look-ups of routes and devices were among the first. I read that as cold caches: each of 667 sockets, ports and players is touched once in a tick. So the tick's length was the lever, and DVB's 40 ms between clock readings bounds it.

## Choices

- **A connected UDP socket for each stream, with `UDP_SEGMENT`.** A packet socket would need its own headers, and one blocked line would fill the buffer that all share. Send errors are also the only measure of a box's loss.
- **ZGC.** Every frame lives for 2.6 s, so a young collection would copy 500 MB. That is reasoning, and no other collector was run. Huge pages were not tried, since the test machine gave ZGC's heap none.
- **One thread sends.** At 10 ms it was 88% busy. Without offload it is about full at this load, and ticks then lengthen by themselves. The alarm `relay` rises at half the ticks. [Large sites](#several-cores) have more.

## Time to fit

The first 11 s of the video demo on four busy cores, p99 in ms, run in turn: 59, 87 and 86 for 0.5.0; 60, 66 and 103 now without a box; 75, 58 and 78 with one. The noise hides any difference.
The newer runs had no standby agent, which a scenario with boxes cannot have.

## Once sites planned for themselves

These ran on three busy cores. With the cut at 5 s, p99 was 74, 92, 110 and 114 ms without a box, and 93, 119, 106 and 165 with one, in turn. That looked worse, and I suspected the relay's warm-up on shared cores.
With the cut at 18 s it was 93, 83 and 136 without, and 73, 143 and 116 with. So the box's run was slower in four pairs of seven, and by 16 ms in the mean, while runs of one kind differ by 60 or more. Only idle cores can settle it.

The site of 667 boxes took 1.19 to 1.22 cores for both relays, but the head-end then managed only 88 to 93% of its load.
A channel change was 0.76, 0.82 and 0.89 s sooner than on a plain bridge for ffmpeg, GStreamer and VLC, and about 0.3 s later if the site did not carry the tier.

## Several cores

The aim was 20 Gbit/s on three cores. The floor above is 13 on one.

**Design.** The loop hands each tick's boxes to helper threads, works along, and waits for them. Nothing else runs meanwhile, so no stream needs a lock against the control logic.
Threads that own their streams would avoid that wait, but every assignment, note and measurement would then cross threads. It was not built.

`measure.py load --boxes 2000 --channels 40`, 11.4 Gbit/s, with everything on three cores of a busy host and data in memory. Each row is one run of three spells, with at most 0.03 s stolen where that was read.

| | Serving relay's cores | Sends a second | Standby's memory |
|---|---|---|---|
| Three threads | 1.96 to 1.98 | 86,000 to 102,000 | 432 MB |
| And ticks of 28 ms, a tighter loop over a frame's packets, and caches that begin at the last key frame | 1.47 to 1.58 | 68,000 | 357 MB |
| The same with Shenandoah and huge pages | 1.40 to 1.58 | 70,000 | 1,266 MB |

The three changes of the second row were not timed apart. The cost of one send rose from about 21 to 23 µs while each carried more, so I put most of the gain down to the tick.
I had expected much of huge pages, which ZGC's heap does not get here, and they gave nothing that shows.

With `--relay-cores 3` and six more cores for the rest:

| Boxes, groups | Gbit/s | Cores | Sends a second for each box | Still at a takeover |
|---|---|---|---|---|
| 3,517, 160 (8 s stolen) | 20.1 to 20.2 | 2.63 to 2.65 | 29 | 1.36 s |
| 3,517, 240, where the test's head-end could send only 85% | 16.6 to 17.3 | 2.36 to 2.49 | 31 to 33 | 1.39 s |

So that load is the limit: ticks are 35 ms apart in the mean, and some clock readings will be over DVB's 40. It is 7.6 Gbit/s a core.

**What stands in the way.** In a profile of the first row, the kernel had 48%, nearly all of it for each send and not each byte. A connected socket keeps no route to a group, so
every send looks up its device, membership and neighbour (13%). Copying frames from memory had 11%, and the rest of the pacer 16%. A packet ring for sending would skip the look-ups.
One thread still reads the uplink, at about 0.25 cores for each Gbit/s, and the standby does the same.

udpxy 1.0.25, with its defaults, took 1.3 to 1.4 cores to send 200 readers 1.2 Gbit/s, in one run. That is HTTP and not multicast, so its peer here is the relay's 0.3 to 0.4 cores for 100 phones. rtp2httpd was not timed.

## As players see it

The 20 Gbit/s above were bytes at the ports. `measure.py load --relay-cores 3` now seats ffmpeg, GStreamer and VLC among the boxes, gives the standby three cores too, and goes on after the takeover.
Each load ran three times on 32 cores, with data in memory. A run has five spells of 10 s beside that of the takeover.

| | 2,200 boxes, 100 groups | 3,540 boxes, 160 groups |
|---|---|---|
| Stolen from each run, s | 0.2 to 0.3 | 123, 48 and 142 |
| Gbit/s | 12.5 to 12.6 | 19.7 to 20.2, and 16.5 once, when the head-end lagged |
| The serving relay's cores | 1.45 to 1.77 | 2.17 to 2.66 |
| Its memory, and the standby's, GB | 0.9 and 0.6 | 1.4 and 0.9 |
| Spells of 15 in which ffmpeg, GStreamer and VLC lost pictures | 0, 0 and 0 | 1, 5 and 6 |
| Their longest stills at the takeover, s | 1.2, 1.3 and 2.9 | 1.4 to 2.4, 1.2 to 1.3, and 5.2 to 7.7 |

**So three cores carry 20 Gbit/s, but not always in time, and a takeover is too much there.** The noisy host and the load were not told apart. In the quietest run, four spells of five lost nothing.

One coarse profile of a takeover of 1,026 thin streams showed no single cost. Opening the sessions and streams took 0.3 s, and playing each from its cached key frame about 0.5 s more, in code that a standby has never run. Warming that code was not tried.

No test in CI had more than 400 streams, so none had a second sending thread on real sockets. `crowd.py` compares 1,024 thin streams with the head-end's, byte for byte, under each relay.
