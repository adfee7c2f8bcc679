# Rehearsing a cut through the live code

## The problem

Real cuts are rare, so in production each one runs code that the JVM has never run. With no warm-up at all, one site's first cut took 36 ms and its second 12.
Release 0.3.0 had drills for the planner and a warm-up for the ledger. They reached neither the links, the forwarder nor the telling, and a site with a
4-core machine of its own still took 19 to 29 ms for its first cut (six cuts in three runs), against 10 to 23 for the next.

## What we built

Each agent and each forwarder plays a *shadow site* (`cli/rehearsal`): a real `AgentNode`, a real `ForwarderNode` and 240 real clients, with a stand-in for
the controller. They talk TLS and UDP on loopback. It makes 300 link cuts and three operator's cuts when the process starts, and 60 and three every five minutes.
It uses only the nodes' constructors and the wire, so it went on working while fallbacks became rules for cohorts and the telling became a burst.

Nothing can mistake it for a real site. It has its own ticket key, a disk that keeps nothing, and threads that write no log. Its links come from `PrivateNetwork`,
whose ports close after one link and take only the process's own certificate. No other node takes part, so it works beside any release.
It is built anew each time, since an idle lane would tick 100 times a second for ever. Fourteen in a row left no descriptor, thread or object behind.

We chose this over a shadow site on the real lanes and links. That would also warm their buffers, but a real cut could queue behind it, and every node would have to know the difference.

## What each part gains

One site of 667 viewers on an 8-core VM, with its controller, standby and viewers. Each cell is one run's p99 in ms, for the first cut / the second. Compare within a build.

| Build | Warm-up | First / second | Agents' cores |
|---|---|---|---|
| Before the burst | The drills and the ledger's warm-up | 18 / 14 | 0.39 |
| | 300 cuts, both compilers | 12 / 8; 10 / 10 | 0.24 |
| | The same, and the drills too | 12 / 10 | 0.39 |
| | 300 cuts, the quick compiler alone | 15 / 10; 10 / 10 | 0.17 |
| | 40 cuts; 120 cuts (the host was busier) | 18 / 13; 16 / 11 | 0.27 |
| `bbc9902e` | None | 36 / 12 | 0.20 |
| | **300 cuts, the quick compiler alone (kept)** | **7.4 / 6; 6.8 / 6** | 0.15 |

The drills took 0.7 ms off the plan, which did not show in the total, and cost 0.15 of a core. They are deleted, and sites no longer run `WarmStart`. `MulticastDrill` stays, because a shadow site has no bridge.
The controllers' drills were not measured here.

On 4-core site machines, ten first cuts took 6 to 14 ms (median 9.5), and the ten next ones 5 to 8. Two of the first came 320 s after the start, and took 9 and 11. Nothing longer was run.

At 60 sites a process, with both compilers, 36 cuts left the first storm's plans at a median of 7.7 ms, and 300 at 1.9 to 2.1. The sites were told after 21 ms against 11 to 13.

## What stands between 7 ms and the floor of 1.2

| Stage, ms | Floor | First | Second |
|---|---|---|---|
| The reading reaches the forwarder, and then the agent | 0.12 | 1.4 + 0.7 | 0.6 + 0.6 |
| Plan | 0.2 | 0.95 | 0.86 |
| Back to the forwarder, and its check | 0 | 0.9 | 0.7 |
| Sync | 0.38 | 1.0 | 1.0 |
| Deliver and confirm | 0 | 0.45 | 0.4 |
| Tell | 0.5 | 1.4 | 1.7 |

The goals of 5 ms, and 2 for the uplink, are missed. Only the first stage is still slower the first time. It begins in the lab's monitor, whose log shows lambdas being linked during
the first cut; the real monitor sends the same frame five times a second. The rest is four hops and a sync on a VM, each of which wakes a thread whose caches are cold.

## Wrong guesses

- I expected deoptimisation at the first real cut. The compiler's log showed one method replaced during it, and three lambdas linked, all for a watcher of the forwarder. The rehearsal's last cuts now have a watcher.
- I expected the optimising compiler to be needed. It wants thousands of calls, so a cut's code stays in the form that gathers profiles, which is slower than the quick compiler's plain code.
- The first version answered every cut or every third, and 300 cuts took 7 s and added about 20 s to the cold start of 125 sites on four cores. Answers and raises were most of that.
  A round now has twelve cuts for one answer, and 300 take 3 s.
- A rehearsed link cut must not park anyone: the agent takes the next rise for a flapping link, and waits 2 s. Only the operator's cuts park.

## One process for a site

Built in `fdeb91df` and taken back in `58669d47`. The agent reached its forwarder through memory, without TLS. Both builds had the quick compiler and 300 cuts, and the earlier heap options.

| | All told, first / second, ms | Uplink fits | Memory, MB |
|---|---|---|---|
| Two processes (one run) | 8.6 / 6.0 | 6.7 / 4.0 | 300 |
| One process (two runs) | 7.4 / 5.6; 6.9 / 5.0 | 5.7 / 3.7; 5.1 / 3.3 | 175; 174 |

It gains about a millisecond and a JVM's memory, and loses on a promise. An agent that crashes or is paused would take the forwarder with it, and with that the place where the standby learns of the failure and makes its fallback.
Two processes now meet the goal for memory too.
