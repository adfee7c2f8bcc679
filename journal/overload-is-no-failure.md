# Overload is no failure

## The problem

With all sites cut at once, healthy agents lost their sites to standbys. Each takeover then called 40,000 viewers over to a machine that was as busy, which set off the next.
Joins waited for many seconds, and fallbacks missed the 5 s in which they must reach the ledger.

We played 375 sites, with 250,000 viewers, on three site hosts of 4 cores and three controllers 10 ms away. Each host also ran its viewers and a neighbour's standby.
All sites were cut to half by their links, and 12 s later by the operator. The machines were noisy, and most rows below are single runs.

## What we found

| How we knew | Cause | Change |
|---|---|---|
| `perf` by tenths of a second: while the collector ran, the lanes got about a tenth of a core each. | The lab fixed an agent's heap at 533 MB, which suits calm. Its viewers' heap was nearly full too. | The lab's heaps have about twice the room. **This is the lab's gain, not the product's.** |
| Only the later sites of one lane were taken, "because its agent cannot hear the controllers". | By our reading, a sweep that outlasts 750 ms finds its later sites cut off, and says so before it has read its sockets. | `Hearing` counts no cut-off that begins in the lane's own stall. |
| Most takeovers said that the forwarder no longer heard the agent. | The governor took real-time priority from the pulse together with the lanes. Pulses from another machine also share a crowded path. | The pulse keeps its priority, and the forwarder has `PulsePatience`. |
| Others blamed the controllers' hearing, at the same moment. | The log gave the cause at the grant, when it had often passed. | It gives the cause of the claim. |
| Lanes spent a fifth of their time sending, after the bursts had gone. | Confirmations were slow, not lost, and every viewer was told again at 50, 100 and 200 ms. | A lane repeats at most 4,000 a second. |

Two waits went as well, which scripted tests show and these runs are too coarse for. A fallback's question no longer waits 20 ms if a request is open. The versions that it skips stay in the answer's entry, however late the leader's turn.

## Measured

Times are at p99, in ms, and takeovers include the cold start. Other work landed between the rows, and the second and third ran under Shenandoah, the others under ZGC.

| Build | Takeovers | Link cuts | Operator's | Joins | The lab's lag | Slowest to the ledger | Broken promises |
|---|---|---|---|---|---|---|---|
| `77d03d9d` | 250 | 1,779 | 183 | 4,993 | 2,353 | | none |
| `78a0baea` | 299 | 1,358 | 454 | 8,921 | 3,844 | over 5,000 | `durable` 43, `priority` 1 |
| Heaps that may grow (lost) | 250; 218 | 1,666; 1,378 | 232; 1,786 | 4,313; 6,226 | 2,542; 5,935 | 4,314 in the first | none |
| Larger fixed heaps, and all but the bound on repeats | 0 | 465 | 242 | 3,430 | 3,283 | 2,421 | none |
| With that bound (`4c1fadf0`, kept) | 0; 188 | 354; 2,337 | 288; 243 | 1,820; 1,764 | 1,794; 1,699 | 1,413; 1,420 | none; `priority` 122 |
| New numbers paced too (lost) | 0; 0 | 598; 782 | 211; 235 | 1,531; 1,980 | 1,340; 1,922 | 1,444; 1,542 | none |
| The kept build, cut to 30% and then to 5% with a controller paused | 0 | 781 | 985 | 3,246 | 2,449 | 2,148 | none |

We did not time the heaps, the pulse, the hearing and the patience apart. The run with 188 takeovers had them all in its cold start, from silent pulses, and the five findings that we read date from then too.

The goals of 150 ms for the fit and 500 for joins are missed. Joins follow the lab's own lag almost exactly: the slowest requests were sent seconds after they were due. In the 3.7 s after a link cut, one host spent
3.2 core-seconds in the agent's lanes, 2.9 in the viewers, 2.7 in optimising compilers, 1.0 in the forwarder and 0.75 in the test network's tunnel. Building the questions and judging the answers (`InstallGate.release`) was 8% of the lanes, so we left the mend as it is.
We did not profile the leader, since no controller changed in these cuts.

## What patience costs

The forwarder allows eight times the longest gap of the last 10 s, if that was 60 ms or more, and at most 2 s. It sees every gap, whatever the cause, so this replaced the standby's count of its own stalls. In simulated ms, with a link cut at the failure:

| Earlier stalls of the owner | Killed: grant | Paused: grant | Paused: viewers told |
|---|---|---|---|
| None, or 30 ms | 6 | 86 | 42 |
| 75 ms | 6 | 701 | 47 |
| 75 and 400 ms | 6 | 1,981 | 47 |

Every figure here is for the limit of 2 s. It is now 1.7 s, because the independent check saw requests wait 2.1 s for the takeover from a paused owner.

Requests and an operator's cut wait for the grant. A link's cut does not, for up to 40 sites a second in each lane. A first stall of over 100 ms gives no warning, and still costs a takeover.

## When the agent fails at the cut

`tools/failover_sweep.py mixed --node agent`, on the same hosts, once each:

| Sites on a host | Takeovers beyond the failures' | Link cuts | Operator's | Joins; the longest | The lab's lag |
|---|---|---|---|---|---|
| 40, six failures | 0 | 67 | 147 | 1,287; 2,996 | 1,432 |
| 125, four failures | at least 126 | 73 | 4,952 | 10,273; 24,625 | 4,157 |

In the first row, no request of the second after a failure took over 610 ms. The slow ones came when the failed agent returned, and viewers checked in with it or were sent on by it. In the second, the standby's host carries
twice its sites, and their datagrams cross a tunnel that takes half a core. It stays overloaded, and the run had 6 findings of `priority`, untraced.

**A window of calls lost.** We let a lane have only 128 calls open, so that a slow machine would be sent fewer viewers (`0e97240d`, reverted). With 101 sites on a host, a kill and a pause, joins took
12,919 and 22,086 ms at p99 with it, and 12,550 without; a second run without it lost a process of the lab. They had 51, 51 and 101 needless takeovers, and 0, 122 and 1 findings of `priority`.
Both runs with 122 findings had the window, which leaves viewers unmeasured for longer and slows a former owner's redirects.
Every run above with larger or growing heaps had it. In the three of these runs that we read, no request of the second after the kill took over 740 ms, so the next thing to profile is the failed agent's return.

An operator's cut of 7 of the 375 sites, with no failure, took 18 ms at the median and 42 at p99 over eight storms, of which the first was the worst.

## Wrong guesses

- We took the second-long gaps between a delivery and its confirmation for TCP's timeouts. The kernel had dropped nothing on loopback; the lanes were waiting for the collector.
- We gave the agents their shipped limit of 4 GB instead of a larger fixed heap. Allocation, mostly page faults, then took up to 40% of a lane.
- An answer renumbers every fallen viewer, and we expected that second telling to matter. Pacing it (`986d533f`) gained nothing clear, and was reverted.
