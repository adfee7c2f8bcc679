# Keeping the lab's lateness out of the figures

Trials that saved 17% of the agents' CPU showed no gain in the p99 of link cuts. In those runs the lab itself was 4 to 33 ms late at p99, and that lateness was counted against the product in three places.

| Where | What was wrong | Now |
|---|---|---|
| The cut | A lane of simulated viewers sent the link reading between its reports. | A thread that plays no viewers sends it. The wait still starts when the cut was due. |
| The fit | The same lane dated the forwarder's delivery when it got round to the frame. | That thread dates it. |
| The telling | A datagram was dated when the lane read it. | The kernel's stamp dates it. |

The history's times must never fall, since the checker relies on their order. An event therefore keeps its time and gains `waited_us`, which only the summary subtracts.

## Options

- **`SO_TIMESTAMPNS` on each datagram** is exact, but Netty does not pass control messages on, so the lab would have needed a socket layer of its own.
- **`SIOCGSTAMPNS`** gives the stamp of the last datagram that was read. Netty reads up to 64 at once, so all of them get the latest one's time. That can only lengthen a wait, and it is 40 lines. We took it.
- **The forwarder's own clock** could date a delivery with no thread. But the product would then be timing itself, and it reads its clock before it delivers.

## What it changed

The product is `5c7a680c` in both columns, and the second has `318eeec7` applied to it. The runs alternated. Times are p50 / p99 in ms.

| Link cuts | The old lab | The new lab |
|---|---|---|
| 600 sites on a quiet machine of 32 cores; the lab's lag at p99 was 0.8 to 1.1 | 11.4 / 39.8, 12.4 / 25.4, 11.2 / 31.6 | 10.4 / 29.4, 12.5 / 35.5, 11.7 / 27.6 |
| 375 sites on three busy machines of 4 cores; lag 14 to 22 | 22.6 / 69.6 | 23.7 / 81.2, 14.4 / 67.5 |

We expected a clear drop on the busy machines, and got none that these few runs can show. There the product's own threads wait for a core as long as the lab's do. So no later gain is the lab's.

Two tests had passed by the luck of their timing, and failed once the lab had one more thread. A planted fault was seen only if the lab redialled a forwarder before its agents did, and a test of the lease also forbade a lawful fallback after the site's return.

The same change sums the cores of all machines, gives the first storm's figures apart, opens a socket for every 2,000 viewers of a large site and counts their drops, and lets a scenario send reports singly.
