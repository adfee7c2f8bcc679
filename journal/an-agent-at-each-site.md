# An agent at each site

An operator would run one agent at each site, so each controller has 3,000 links, and 6,000 with standbys. An earlier trial on separate machines gave joins a p99 of 6,100 ms at 3,000 links, against 32 at 40, and nobody knew why.

All figures here are from `tools/controller-load.sh` on loopback: three controllers of 4 cores, 3,000 synthetic sites at peak on 16 other cores, and no round trip. Add 10 ms and the forwarder's sync to compare them with a real join.

## Three causes

**The load generator.** Each synthetic lane had a timer of 1 ms, so 3,000 lanes were three million timers a second, and it asked them for their progress one after another. We found that by reading, and mended it before measuring anything.
With that alone the p99 was 46 ms. So the collapse was the lab's or the test network's, and we did not tell those two apart.

**Presences went in one burst.** Every 100 ms each loop wrote to all its 1,500 links in a row, at about 15 µs each, and requests waited behind that. `LinkRounds` now visits 32 links at a time, evenly over the period.
A timer for each link would be simpler, but timers that a stall has bunched stay bunched.

**Each new link encoded the catalog.** A fleet that dialled at once timed out after 5 s and dialled again. We expected the handshakes to be the cost. The profile gave them a tenth of the loops' Java samples, and 46% to encoding and sealing 400 channels anew for each link.
The frame is now made once. In the same commit, a change of leader is told at once only to that shard's agents, and more than 512 links are spread over all cores, not half.

| Joins, p50 / p99 in ms | Before | Spread presences alone | All three, and the other changes of that hour |
|---|---|---|---|
| 40 links | 4.5 / 8.3 | 4.5 / 8.3 | |
| 3,000 links | 6.2 / 46, 12.3 / 71, 6.3 / 47 | 5.6 / 15 | 5.3 / 16, 5.5 / 16 |
| 6,000 links | 42 / 134, 34 / 123 | The cold start did not end in 100 s | 7.3 / 48 |
| Cores of three controllers at 40; 3,000; 6,000 links | 4.1; 6.4 to 7.1; 8.2 to 8.4 | 4.3; 7.6 | ; 7.4 to 7.7; 9.7 |

Spreading costs about a core, since loops wake more often. By itself it made the dialling storm worse, and the last commit is what mends that: on one controller with 6,000 links, failed dials fell from 14,874 to none and the cold start from 27.6 s to 11.6.
Its three parts were not timed apart. With three controllers and 18,000 dials from one process, there were still 34,000 failed dials, against 43,000, and the cold start took 27 s against 32. We did not trace those.

## What is left

A link costs a controller 15 messages a second: ten presences and five heartbeats. At 15 µs each that is 0.7 core for 3,000 links, half of it in the kernel, and it is the floor of this protocol. The goal of two cores for all three controllers cannot be met with it.

Two ways on were weighed and not built. An agent could ask only its leader's link for a presence every 100 ms, and the others every 400, which would save 45% of the messages. Or presences could go by UDP, at about 3 µs each.
Both change how an agent tells a dead controller from its own deafness, on which takeovers and the lease rest. An agent also dials all controllers of a large cluster, though only three hold its shard.
