# Telling a fallback's viewers

## The problem

Telling was the longest stage of a cut: 3.1 to 3.7 ms of 7 to 9 on an idle virtual machine of 8 cores. The lane moved its sessions, built and sealed some 430 datagrams, and sent them, while its next cut site waited.
A C program needs 2.8 ms there for the sends alone, and 1.0 ms on four threads. `sendmmsg` made no difference, and the kernel's profile is flat.

## What we built

| Change | The stage's median in ms: two hosts at peak, and 8 cores with 100 sites |
|---|---|
| Before, with [real-time priority](waiting-for-a-core.md) | 3.7, 3.9 and 4.0 |
| `SealedMoves` makes the datagrams while the forwarder syncs, and sends them before the sessions move | 3.5, 3.6 and 3.2 |
| `SenderThreads` shares them out in parcels of 24, smallest burst first | 1.7, 2.9 and 2.3 |

The variants took turns within each run. Without real-time priority the threads made this stage slower on a busy host, 9 ms against 4 to 5, since each is one more wait for a core. The cut as a whole was then no slower.

The datagrams belong to the very ledger object that was sent for saving, and leave only when the forwarder has confirmed that one. A refused or lost fallback drops them. A viewer that has changed address meanwhile is told in the ordinary way.

The threads write to the lane's own socket, because a reply from another port would not pass a viewer's NAT.

## A lost datagram

The first repeat came after 50 ms, so a network that loses 1% of datagrams had a p99 over 50 ms whatever else we did. A shorter timer would repeat to every viewer with a long round trip, and sending everything twice doubles the dearest stage.
The burst now clocks itself: once nine in ten have confirmed, the rest are told again. That costs at most a tenth more datagrams. Confirmations are read at the lane's tick, so the repeat comes after 10 to 20 ms.
In single runs on 8 cores, the slowest viewer's time fell from 64 and 73 ms to 35 and 45. The lab loses 0.2%, so its p99 does not show this.

## A plan kept ready lost

The budget is not known beforehand, so only the survey of the channels can be ready, and the knapsack and the rules remain. `834e563c` surveys again after each install, and `36f5c51a` takes that back.

| 34 cuts of each kind, in turn, on 8 cores | From scratch | Kept ready |
|---|---|---|
| Plan, p50 / p90 in ms | 0.6 / 0.8 | 0.4 / 0.6 |
| CPU for each install, in ms | 0 | 0.34 |

At 11,000 channel changes a second that is nearly four cores of the fleet, for 0.2 ms of a cut's 6. Surveying only the changed channels would cost less and could gain no more.

## Multicast was measured, and not built

One datagram could hold 26 sealed assignments. A C program sent one cut's worth on loopback, twice each:

| Median of 41 bursts | ms |
|---|---|
| 432 datagrams, to viewers with a socket each | 2.3 |
| 17 to a group that one shared socket has joined | 0.15 |
| 17 to a group that 667 sockets have joined | 8.2 |

The second row is what an agent would pay on a real network, where switches make the copies, so the gain is about 1 ms over four sender threads. The lab cannot show it honestly: a shared socket flatters it, and with a socket each the sender's core makes 11,000 copies.
It would also need a new protocol with encrypted entries, a control group on every port of the bridge, and unicast for released clients and for Wi-Fi, which sends multicast late and without retries. It is worth building for sites of tens of thousands, if anywhere.
