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
An owner that only datagrams reach complains too, once its links have lagged for 1.75 s. At first only the controllers judged that, which took 10 to 11 s.

## Measured

These are single runs on a crowded host that stole under 0.1%, with data in memory. `tools/controller-load.sh` ran idle sites with standbys, on three controllers of two cores, with three cores for the sites. A firewall counted the packets of the site ports.
The new build also has sealed datagrams, and at 1,000 sites blind storage, which an idle site hardly uses.

| For each controller | 1,000 sites, before | After | 3,000 sites, after |
|---|---|---|---|
| Packets a second, in; out | 30,700; 28,500 | 5,000; 4,600 | 15,000 to 20,000; 14,000 to 20,000 |
| Of those, datagrams | 0 | 3,200 | About 10,000 |
| Cores | 0.74 to 0.89 | 0.35 to 0.49 | 0.83 to 1.15 |
| All sites had their viewers after, s | 11.8 | 8.0 | 41 |

At 3,000 the sites' own process was nearly full. Its stalls drew the higher figures, and stores of up to 2 s.

A model's script of a herd has three controllers of one core, with 750 links each, and changes 50 budgets three times a second. It wants them served within 30 s.

| Served again after, s | A first start | The path's return | One restart | A restart of all |
|---|---|---|---|---|
| [Before](a-herd-of-handshakes.md) | 17 | | | 39 |
| The first version | 38 | 26 | 0.3 | 40 |
| With shared questions, cheap reviews, and one repeat of a revision for each round trip | 21, 21 | 7 | 0.2 | Over 60, 32 |

**The restart of all still misses.** At a first start every link is up within 10 s, with no dial wasted. After a restart, eight or nine threads of a cold JVM share the one core evenly: the compilers, the log's replay, the API, the links and the handshakes. The last shards were served 20 s after their election, and about 1,500 handshakes timed out.

At 1,000 sites and 5,000 records a second, we paused one controller for 1 s and later killed another. The goal for a store's p99 is 60 ms, and it is missed. Traffic rose by about a tenth in those five seconds.

| A store's p99, ms | In calm | In the second of the pause | In that of the kill, and the next |
|---|---|---|---|
| The first version | 7 to 18 | 183 | 232, 134 |
| With two dials of a dead controller in its first half second and not five, and commits in rounds | 6 to 14 | 147 | 135, 10 |

We did not measure those two changes apart. A pause is noticed by the other controllers only after 100 ms. We did not trace the rest, or the kill.

With one controller 400 ms from the sites and the others 10, joins at its shards took 16 ms at the median and 29 at p99. A model had measured 905 and 1,235 on 0.7.0.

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
- At full size, requests stayed slow for 5 to 7 s after a pause of 1 s, and 83 sites changed agents. In one case the paused controller had led every shard, and a cold one took them all. It did not show at 1,000 sites.
- A controller with a slow path keeps its shards. Its sites only go round it.
