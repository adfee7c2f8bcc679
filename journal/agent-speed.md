# The agent's speed

All figures are from `tiercast run` with `--agents 2 --lanes 1`, on a 32-core machine that other work kept at a load
average of 20 to 65. CPU figures moved by about 15% between equal runs, so we trust only the large differences.

## Reports

300 sites give each lane 150 sites and 100,000 reports a second. The first version took 0.45 of a core for each, against a
goal of 1; 31% of the lane's time was in the kernel. Of the rest, a flight recording put 26% in finding the session and 24%
in the survey for digests, both of which are cache misses, 7% in protobuf and 6% in SipHash. We had expected the hash and the
parser to lead.

They did lead in garbage, and a collection stops every viewer of the process. Reading a report into reused fields
(90091d2; anything unusual still goes to protobuf, and a fuzz test holds the two together) cut young collections from 75 to
46 in the same time, and CPU from 0.46 to 0.40 of a core in consecutive runs.

| Collector, before that change | Cores | Resident MB | Pauses in 44 agent-seconds | Median, longest ms |
|---|---|---|---|---|
| G1 | 0.45 | 1,187 | 10 | 8.5, 18.7 |
| G1 with huge pages | 0.42 | 1,353 | 5 | 11.2, 161 (the machine stalled) |
| ZGC (JDK 17) | 0.50 | 4,541 | 3 | 0.1, 4.4 |
| Serial, 64 MB young | 0.39 | 393 | 75 | 2.7, 19.3 |

Serial is the cheapest, but sooner or later it stops the process to compact every session. ZGC on JDK 17 has no
generations, and marks all sessions to collect short-lived garbage. So we kept G1, and that was wrong: with 500,000 viewers
in a process its pauses reached 45 to 64 ms, enough to spoil a p99 alone. They come from copying new sessions, and from
scanning the old ones that requests have touched, and a busy machine stretches them (one took 49 ms for 10 ms of CPU).
Measured again with 267,000 viewers in one agent of three lanes, a fixed heap of 1.1 GB, a cut and a burst of channel changes:

| Collector | Cores | Longest pause in the cold start, ms | Median and longest after it, ms |
|---|---|---|---|
| G1 | 1.20 | 56.0 | 11.9, 27.3 |
| Shenandoah | 1.27 | 8.3 | 0.3, 3.9 |
| ZGC | 1.38 | 4.5 | 0.2, 3.3 |

We took ZGC, which every JDK has. It costs 15% more CPU, at about half of the goal. Its resident figure in the first table
counts the heap three times. About 900 bytes stay live for each viewer.

## Telling viewers

In a cut, a lane spent 4 to 6 µs of CPU on each moved viewer to send its datagram, and 0.6 to 0.9 µs to apply the record.
That is 15 ms for 2,800 viewers, so what matters is to deal neighbouring sites out over lanes. The first cut after a start
cost 2.3 to 3.6 µs to apply. We guessed at deoptimisation, and turning off the JIT's speculation (`PerMethodTrapLimit=0`)
hardly changed it.

At first a lane sent a whole site's assignments without looking at its port, so a site of 5,000 viewers held up its neighbours. It now
takes turns. Full fleet, `failover_sweep.py --spread 0.9`, one run each:

| Viewers told in one turn | p99 time-to-fit, ms | The largest site is told by, ms | Neighbours' joins meanwhile |
|---|---|---|---|
| All | 53 | 64 | 37 to 49 ms |
| 128 (`7d59653`) | 68 | 85 | None late |
| 512 (`a51796a`, kept) | 60 | 85 | None late |

This is a real price: the large site's viewers wait about 20 ms longer, within their goal, so that the neighbours' joins stay within theirs. With 512, a usual
site's moves still go in one turn.

A digest that carries a new link capacity skips the survey, and goes through a relay as well as to the leader, without
waiting to see whether the leader is alive.

## Fewer frames

A controller's profile had about 30% in wake-ups, and each frame from a lane wakes a thread on all three replicas. A lane's sites were
surveyed at fifty moments in each period. At ten moments (`7d59653`), the replicas get two frames in five fewer. We did not measure that apart from the
other changes of the time.

## Herds

Every viewer must say Hello to a new agent, and a new agent is a cold JVM. At first it claimed all its sites at once, and
asked every viewer for a Hello at its next report. Now it takes over 5,000 viewers a second from a live agent, and after a
restart recalls 10,000 a second, except those that have a request or a move waiting (0d703d4).

| 150 sites, 100,000 viewers; joins and channel changes of the whole run | p99 ms | Longest ms |
|---|---|---|
| Moved to a new agent, all at once | 1,524 | 3,361 |
| Moved, paced over 21 s | 24 | 351 |
| Agent killed and restarted, all recalled at once | 3,072 | 4,981 |
| The same, paced | 2,220 | 3,922 |

After a kill, about 1 s goes on starting the JVM and 0.85 s on reading tables and claiming the sites; the rest is the
client's back-off. A paced restart at a load average of 58 gave 6,918 and 9,101 ms, and the two restart rows come from runs of
30 s and 20 s, so that gain is not proven. The price of pacing is that a quiet viewer has no measurement for up to 10 s.
