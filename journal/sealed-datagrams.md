# Small messages go as sealed datagrams

**Problem.** [At full size](where-the-time-goes.md) a controller passed about 100,000 packets a second each way, and a burst is 84,000 records a second. TCP adds an acknowledgement to most messages, and stalls everything behind a lost segment for 200 ms.
A model reviewer's stress script also showed that a congested uplink keeps its own cut out. With 70% of the packets to them lost, none of 12 sites had fitted an operator's cut after a minute, since no link survived and the probes' key ended with the link.
A model reviewer's prototypes on loopback had already chosen UDP: a leader's p99 in a burst of 210,000 was 3 to 5 ms on 5 cores, against 30 to 43 ms on 8 by TCP. We built on that, and did not repeat it.

## The transport

| Choice | Why | What we passed over |
|---|---|---|
| A datagram holds an ordinary frame | One reader, one set of quotas and one schema serve both ways. | A compact format. It would save bytes, and packets are the cost. |
| The JDK's AES-GCM, under keys from the link | Opening a datagram was 7% of the port's thread. | DTLS or QUIC: a second handshake, which fails on the same congested uplink, and no simulation. |
| Netty's `recvmmsg` on one thread, which also answers questions | At full size it took 0.3 cores. | Several sockets. The lock on each agent already allows them. |
| A shard seals and sends its own receipts, one `sendto` each | It wakes no thread, and spreads over the shards. | Handing them to the port's thread for `sendmmsg`. We did not measure it. In our profile nearly all of a send was UDP's and IP's work, and not the system call's. |
| Always send the datagram, and in doubt copy it onto the link | No mode to switch, and no probe of its own. | Falling back to the link alone, which at 70% loss would leave the one way that works. |
| Only the controller's word that it has seen our counter ends a doubt | A model tester blocked UDP upwards alone. The answers to the link's copies came by datagram too and ended each doubt, so requests took 405 ms at the median, against 16 with both ways blocked. | Taking any datagram for proof, as we first did. |
| It also says which of the last 32 it has seen | On a path that dropped datagrams over 150 bytes, questions passed, and the tester's requests took 1,054 ms at the median. | Relying on every third repeat's taking the link, which gave a simulated p99 of 536 ms. |
| An unproved address gets only its cookie | The cookie's datagram is the smallest there is. | Counting credit, as QUIC does. It saves one round trip after a NAT has changed its mind. |
| The simulation's seal hides nothing | Its links do not either, so the taps that watch the chain and plant bugs see datagrams unchanged. | Real AES in every seed. `SealedChannelTest` has the real one. |

A machine that is restored from a snapshot could reuse nonces. Both ends drop their keys when they notice a sleep, but a shard may send a few receipts before the port's thread has noticed.

## The window

It replaces the inquiries, the hedges and the two rules for [busy controllers](backlog-at-the-sites.md). Each receipt names when its append was sent, so every wait is a true sample.

- **A datagram repeats the unanswered steps that it has room for.** A row has about 60 bytes, so most losses in a burst are mended by the next append, with no timer.
- **The first version moved the whole tail onto the link once it outgrew a datagram.** At full size, slow answers then grew the tails, and the links' threads rose from 0.35 to 0.80 cores in the burst while the port's stayed at 0.33. Now only a step that is too large by itself, or a long repeat, takes the link.
- **It also kept four appends under way at any wait.** By Little's law, 3,000 sites then keep 12,000 in the shards' queues, and the burst's median was 578 ms. Now two go in a round trip once the wait has doubled.
- **We had dropped the leader's word on its disks,** to have one rule. Requests then gathered behind a slow disk and missed its next sync, and `SlowSyncTest` failed. The disks' time is now taken off each wait.
- **Gathering starved requests at first.** Budgets never wait, so a restless limit kept renewing the gap. The chain's fuzzer found it in 3 of 4,000 seeds. Gathered work now joins any append that goes anyway.
- **A wait for a receipt that followed the newest round trip had no cap.** One echo that was 10 s old then put the next repeat off for 15 s.
- One hedge came back: every other repeat goes round a leader that has said nothing since, because `RequestsTest` wants a request through within 90 ms.

## The congested uplink

These are seconds from the news until a site had fitted, with 70% of the packets to it lost for 10 or 15 s before. All nodes shared three cores. Each line is one run.

| Build | By the API | By its own monitor |
|---|---|---|
| 0.7.0, from the review | None of 12 after 60 | 1.5 to 68 |
| Datagrams, and a revision repeated with each answer | 0.66 to 2.05, six sites | 0.01 to 0.03, and once 1.0 |
| Old keys serve until the new have come, and lossy agents get repeats unasked | 1.25 to 2.19, twelve sites | 0.02 to 0.30 |
| The same, without the monitors' cuts in the same second | 0.16 to 0.74, 24 sites | |
| The same with no loss | 0.08 to 0.63 | |
| As it landed, with the monitors' cuts 3 s later; two runs of six and six | 0.08 to 0.27 | 0.01 to 0.21 |
| The same, with both in one second | 0.44 to 0.93 | 0.01 to 0.17 |

We had first ended the keys as soon as a new link opened. Under such loss a handshake sometimes gets through and the frame with the keys does not, which by our reading was the monitor's 1.0 s.
The repeats were first keyed to unanswered posts. On starved controllers every agent had those, and the profile showed the repeats at work where nothing was lost. They now go by gaps in the counters, which a slow controller does not leave.

The tester also found that a controller ended the keys when it dropped a link for 10 s of silence, so they outlived only a link that was reset.

The same gaps raise `control_loss`. It rose at all 24 sites. Nothing can see a missing priority before packets are lost, since the mark arrives whether or not a router heeds it.

## Controllers alone

`tools/controller-load.sh` played 300 synthetic sites with standbys, with one core for each controller and the data in memory. Both builds kept those cores full, so the waits show a starved cluster, and no gain in cores can be read from them.
"After" has liveness by work and blind storage too. The loss is at random, in both directions, on the site ports alone. These are single runs, with 0 to 0.8 of 32 cores stolen.

| | Thousands of packets a second in / out: calm | Burst | A store's p50 / p99, ms: calm | Burst |
|---|---|---|---|---|
| Before | 29 / 26 | 32 / 30 | 13 / 428 | 202 / 567 |
| After | 5.7 / 5.4 | 9.5 / 8.1 | 20 / 419 | 60 / 393 |
| Before, 5% lost | 30 / 28 | 35 / 33 | 7.7 / 234 | 65 / 406 |
| After, 5% lost | 6.6 / 6.6 | 12 / 14 | 4.6 / 542 | 11 / 225 |
| 60 sites on three shared cores. Before, 5% lost | 6.0 / 5.6 | 7.4 / 6.9 | 6.0 / 232 | 6.8 / 204 |
| After, 5% lost | 1.3 / 1.5 | 2.6 / 4.0 | 1.9 / 63 | 2.0 / 27 |

With loss on starved controllers the calm p99 is worse than before. We guessed that a repeat waited for the leader's slowest commits, and tried leaving those out on a path with gaps. At 60 sites that gave 54 and 30 ms against 63 and 27, so we did not keep it, and we did not try it at 300.
An early build with 300 sites on three shared cores stored in 2 s at the median, where the old one took 0.2 s. Its wait for a receipt had no cap yet, and we did not repeat that run.

## What is left

- A busy loop read 256 datagrams in a turn, but every link. We now read all that waits. That may be why 3,000 synthetic sites did not recover from a burst on a starved host, which we have not run again.
- At full size a controller's pause of 1 s slows requests for 5 to 7 s. We have not traced whether repeats and their copies feed that.
- A site whose declarations outgrow a datagram gets its revisions by the link alone.
- Jitter in the agents' redialling of their forwarder made `LostFallbackTest` fail, so only links to controllers have it. That shows a race which was there before: a restarted owner does not wait for a standby that has yet to dial a restarted forwarder.
