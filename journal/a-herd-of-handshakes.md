# Beginning handshakes in turn did not help a herd

A model that tested 0.7.0 saw cold controllers throw their handshakes away. With 750 links on each one's single core, all advanced together, and many were closed after 5 s, half done.

We held each caller's first bytes, and had the loop begin the handshakes in turn, the newest first. That needs no slots, which a silent stranger could have filled. Commit `83c1eda5` has the code.

These are single runs with three controllers of one core each, 750 links for each, and data in memory. The first row lost about a tenth of its CPU to the host. The last ran on a quieter host than the second.

| Handshakes begun in a turn of the loop | Served after a first start, s | After a restart of all, s | Dials in the latter |
|---|---|---|---|
| One | 34 | 48 | 9,085 |
| As many as fit in the time that the rest of the turn took | 30 | Over 60 | 9,739 |
| **All, as before** | 17 | 39 | 10,534 |

It saved at most a seventh of the dials, and no run was served sooner, so it was taken out. We had guessed that wasted handshakes were the cost. But these controllers still used over 0.9 of their core once every link was up, so they had little to spare in any order.
We did not profile that, and did not try owners first or a back-off with jitter. The goal of 30 s after a restart of all is still missed.

## A fixed pace

Five million viewers did not start on three controllers. Each had 12,000 callers, and a network that passed 95,000 packets a second, while a third of its cores were idle. The queue of that time was bounded only by CPU, so all handshakes were begun, lost packets, timed out and began again. The controllers lost each other too.

A listener now begins 64 handshakes a second for each core. The others wait with their connections open, which costs no packet, and a caller that has waited in vain waits twice as long the next time.

| Option | Why not |
|---|---|
| Longer gaps between dials | A path that has healed must be found within a second. A caller cannot tell a full controller from a proxy in front of a dead one. |
| A window of unfinished handshakes, which would slow down by itself | A cold agent takes up to a second over its part, and a stranger can take as long as it likes. Either would close the window. |
| Counting only the handshakes that succeed | Thousands are begun before the first ends. |

We ran `tiercast synthetic` once on each build, with 400 sites and their standbys, three cores in all, and each site port held to 5,000 packets a second. That is too small to collapse, and the cores set the time, which was 25 s for both. Of 2,400 links, 223 had a failed dial before and 8 after, and one port dropped 4,600 packets in place of 8,400.

The first version took each host's callers oldest first, so under a steady queue it reached each just as that gave up. That wasted the turn, and found a crash: Netty fails a handshake whose connection breaks at its very end, yet passes on the frames behind it, and the link then opened with no peer. Two of three controllers stopped in the first run of 1,000 sites.
