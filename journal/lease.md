# The fallback's lease under loss

## The problem

A site may [fall back](../docs/planner.md#the-site-fallback) only within 500 ms of hearing a controller. A cut link loses packets, and one lost segment stalls a TCP link
for 200 ms or more. Under 30% loss, three links were all silent for over 500 ms 1.7% of the time.

Two more faults had the same root. An owner that heard nothing for 150 ms complained, and its standby took the site although it shared the loss. And the outside
check paused an agent, cut its site off, and saw it fall back two seconds later: a presence that had waited in its socket passed for fresh.

## What we do

Only an echo of the agent's own time renews the lease, so it does not matter where a message has waited.

- Every frame from an agent bears its time. Each presence echoes the newest, and says how long the controller has held it. The agent credits seven eighths of that, up to 250 ms.
- When no replica has spoken for 110 ms, the agent sends each a UDP probe at every tick. When the lease is half spent, it does so every 30 ms.
  The probe goes to the address that the link dialled, so it follows `routes`. Its key comes over that link and ends with it. Each end takes only rising times.
- An echo also counts as being in touch. It does not count as being served, so a site whose TCP alone is blocked still notices after 1.5 s.
- A standby whose own links have stalled in the last 3 s gives a complaining owner 3 s, and does not ask the controllers to judge a live one.
- Links and probes are marked CS5, which RFC 4594 gives to signalling such as channel changes.

| Option | |
|---|---|
| Guess when a frame arrived, from the lane's own delays | It was the first version, and the outside check broke it. It knew nothing of waits in the network either. |
| Datagrams all the time | Not built. With 3,000 agents, each controller would answer 30,000 a second to prove what the presence proves already. |
| Controllers send datagrams unasked | Not built. They would not pass a NAT, and could not be dated. |

## Measured

Real processes in a network namespace, where nftables dropped TCP and UDP on the site ports in both directions. There were 40 sites of 100 viewers on four pairs of agents,
a 10 ms round trip, and 40 link cuts in 90 s. Each row is one run on four cores of a busy machine.

| | Loss | Cuts that fell back | Time-to-fit p50 / p99, ms | Takeovers, in sites | Join p99, ms |
|---|---|---|---|---|---|
| Before | 30% | 40 | 7.4 / 32 | 112 | 1,508 |
| With probes, before the 3 s for a complaint | 30% | 40 | 5.5 / 23 | 10 | 3,078 |
| **Kept** | 30% | 40 | 5.6 / 12 | 0 | 1,682 |
| **Kept** | 15% | 40 | 6.5 / 15 | 0 | 302 |

Forty cuts are too few to meet a lapse of 1.7%, so these runs show the takeovers and not the lease. `LeaseTest` shows the lease, with links that stall for over a second.
The first run also had three `priority` findings, and the others none. Of 39,518 TCP packets from the site ports, 7 were not marked.

## What remains

- Requests still cross by TCP, and wait for seconds under such loss.
- We listed as a bug that a site does not fall back once all three links have stalled for 1.5 s. That is not so today, as `LeaseTest.datagramsAloneKeepTheLeaseWhenTheLinksHaveStalledForSeconds` shows. The probes end with their links, after 10 s of silence, and the site then keeps its assignments.
- An owner that hears the controllers but is not heard was not replaced while its standby's links kept stalling. That has since been [fixed](bugs/stalling-standby-leaves-an-unheard-owner.md).
