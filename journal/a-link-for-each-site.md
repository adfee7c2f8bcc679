# A link for each site in the lab

## The problem

A real fleet has an owner and a standby on their own machines at every site, so 3,000 sites make 6,000 links to each controller.
The lab packs 50 sites or more on a lane, and a lane had one link to each controller, so no full-size run had more than 240.
Synthetic sites had shown what that hides: three controllers took 4.3 cores in calm on 20 links, and 11.2 with a link for each site.

## The options

| Option | Why it lost or won |
|---|---|
| A lane for each site, which needed no code | A thread, a 10 ms timer, a viewers' port, a pulse and a forwarder's link for each site. A lone site costs 0.18 cores, so 50 do not fit on 4. Not run. |
| Idle links beside the shared one | They would bring handshakes and heartbeats, but records would still come in shared batches, which is the larger flattery. Not built. |
| Split a lane's frames in a proxy | It would have to end TLS and imitate echoes and probes. Not built. |
| **One `Controllers` object for each site, on the lane's thread** | It is the very code that a one-site agent runs: its own dialling, handshake, catalog, heartbeats, batches, routes, probes and probe port. |

The sites of a lane still share its certificate, its clock, its parsed lineup and its link to the forwarder. A controller accounts traffic by site and allows eight links for each site of a certificate, so sharing one changes no limit.
Clients do not resume TLS sessions, so every handshake is whole.

## What it costs

One run each of 15,000 viewers at 50 sites, all on one busy machine with nine cores, a round trip of 10 ms and data in memory.

| Cores in the calmest 5 s | Shared links | Own links |
|---|---|---|
| Links to each controller | 2 | 100 |
| Both agents | 0.48 | 0.69 |
| The runner's proxies | 0.15 | 0.28 |

So a site machine with 50 owners and 50 standbys pays about a fifth of a core. On three cores, where the run was overloaded either way, own links made it worse: a join's median rose from 52 to 323 ms.
`--shared-links` remains for thousands of sites on one machine.

## What else had to change

- The lab's proxy sent every answering datagram to the last caller, which was right while a lane had one probe port. Each caller now gets its own port toward the controller.
- A synthetic standby's links were idle. They now say hello for their sites, as a real standby's do.
- The count in the summary is the controllers' own, read from their metrics, and not the lab's intention.
- The viewers' sockets were counted by the largest site, so 33,000 viewers at 50 sites shared one or two. A model's review had seen them drop 27,258 datagrams in a storm, which moved the p99 from 0.3 to 1.5 s. They are now counted by all of a route's viewers, later arrivals included.

## A baseline of 0.7.0 for the store

Synthetic sites now time each record from its first sending to its receipt. These are two runs of `uneven-controller-load` with `--sites 1000`, against three controllers of 0.7.0 with two cores each and a virtual disk.
Each controller had 2,000 links, on loopback. The sites had three other cores, and their own lateness is in the times. Under 0.1% of the controllers' time was stolen, but the rest of the host was busy. Sixteen cores were not to be had, so the full 3,000 sites were not run.

| Seed | Cores before the burst; in it | Records a second in calm; in the burst | A store in calm: p50 / p99, ms | In the burst |
|---|---|---|---|---|
| 1 | 3.4; 4.2 | 4,776; 18,848 | 9 / 430 | 61 / 440 |
| 2 | 3.4; 4.2 | 4,449; 20,984 | 9 / 297 | 49 / 405 |

Calm includes the ten seconds after the burst, which set its p99. Before the burst, the p99 of a second was between 9 and 161 ms.
