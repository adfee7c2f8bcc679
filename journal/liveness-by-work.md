# Liveness is paid for by work

## The problem

With a link for each owner and standby, two million viewers [did not start](where-the-time-goes.md#with-a-link-for-each-site-it-never-starts). Those controllers pass about 100,000 packets a second each way, and idle links alone filled that.
Each of 6,000 links got a presence every 100 ms and sent a heartbeat every 200. Each owner sent three summaries every 500 ms, each standby three claims every 2 s, and TCP acknowledged all of it. A late presence then set off probes every 10 to 30 ms, for ever.

The design came from a model's prototype of the store, in which asking one keeper after 250 ms of silence took 1.9 cores on TCP where beats took 10.2, and 0.43 on UDP. Its first version asked again after 50 ms, and collapsed on a busy host.

## What we do

[The manual](../docs/internals/site-protocol.md#who-is-alive) has the rules. These are the reasons.

| Choice | Why |
|---|---|
| Every frame of a shard bears an echo and that shard's state | A receipt is then an answer, and a pushed revision dates itself. Before, a frame was dated by the last presence on its link, which a datagram would overtake. |
| Silence counts from the question | A lane that was paused has asked nothing, so it blames nobody. |
| One count of frames stands for the versions of the keys, catalog, topology and revocations | The design listed them all. But a lane has hundreds of sites, and all of those things come on the link. So an answer only says how many frames the link was given, and how far the controller has read it. |
| The shard's loop repeats a revision, and the answer does not carry it | A copy on the link's thread could vouch for a revision that the shard had already replaced. It costs a packet only when there is news. |
| A lapsed lease is hurried only while a cut waits | Rounds at 30, 60, 120 and 240 ms would have sent 13 questions for each agent in a 300 ms blip, or nine times the calm traffic. Now there are six. |
| Only a new leader pushes | Each step of an election was pushed by every replica, and each made all of the shard's owners repeat their work. |
| A standby does not claim while its owner says that it is in touch | An owner now hears only answers, so one that hears is heard. The claims were 1,500 a second at each controller, each with a reply. |
| A lane's shards share a question | Any served replica vouches, so a lane with many sites asks one controller, and not three. |
| The handshakes' cryptography runs on its own threads, through the TLS engine's delegated tasks | [The first attempt](a-herd-of-handshakes.md) began handshakes in turn on the links' loops, and gained nothing, since presences filled those. A silent stranger takes no place in this queue either. |

An owner that is not heard used to be replaced after 3 to 5 s, and now is after half a second. In return, a lane that comes out of a stall complains after about 300 ms and not 150, since nothing waits in its sockets.

## Measured

These are single runs on a crowded host, with data in memory. `tools/controller-load.sh` ran 3,000 idle sites with standbys, on three controllers of two cores and three cores for the sites. A firewall counted the packets of the site ports.

| For each controller | |
|---|---|
| Packets a second, in; out | 15,000 to 20,000; 14,000 to 20,000. Of those, 10,000 are questions or answers. |
| Cores | 0.85 to 1.15 |
| All 18,000 links and 30,000 viewers were up after | 41 s |

## Wrong guesses

- **Asking on a lagging link every 200 ms was the same loop again.** At a start all 18,000 links owed a catalog, and each controller got 45,000 packets a second. With a back-off the peak was 23,000, and the fleet joined in 41 s and not 84. Tests ran beside the slower run, so part of that time is theirs.
- **A fixed patience made far sites talk more.** At a round trip of 400 ms each question on a link counted as its lag, and drew the next: 23.5 frames a second for a site, against 13 in calm. `IdleTrafficTest` found it.
- **We took summaries on a change for rare.** At full size the counts of a shortage change in every period, and a controller that led nothing still got 5,000 TCP packets a second. Figures now go to the leader alone.
- **Claims did not back off either.** At a full-size start 3,000 owners each repeated theirs every 200 ms, and a standby every 50 ms while its owner complained, though one answer settles that.
- **Relaying every late append feeds an overload,** since a follower then sends that site's receipts too. A repeat goes round the leader only while commits are quick, or once the leader has missed a question.
- **Judging a leader only when another answer came was too slow.** Any word from a follower put off the next question. The judgement now also runs on the clock.
- **The standby's claims had two more jobs.** They told a replica of the standby after a snapshot or a dropped hello, and that the site has a second agent. A snapshot now keeps the agents, a hello is repeated, and the owner's vitals name the standby.
- One UDP port for each site's links ran `synthetic` out of files at 20,000. A loop's links now share one.

## What remains

- Questions are 10,000 a second at each of three controllers, and the lease of 500 ms fixes that. A standby could borrow its owner's lease through the forwarder, which would halve it. We did not try.
- Nothing but an answer shows a lane that a frozen machine's clocks have stood still, so that is noticed up to 200 ms and a round trip after it wakes. The forwarder's clock shows it too.
- A controller with a slow path keeps its shards, and no alarm names it. Its sites only go round it.
