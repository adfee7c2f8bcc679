# Whom a new owner calls first

## The problem

After a takeover, requests waited for [up to 8 s](full-peak.md), and an operator's cut took twice as long as a link's. We listed each slow request's answers, with
their times, from the histories of real runs.

## What we found, and changed

- **Every moved viewer was called over at once,** and each call draws a Hello. A move now goes without a Redirect, twice, and the paced round calls that viewer with the rest.
- **A viewer that waited had no precedence.** It checks in at 120, 240 and 480 ms. If the takeover ended later, it waited for the round. Its check-in now says that it waits, and
  the standby calls it the moment that it gains the site, and every 100 ms until it comes.
- **A lane that was behind answered a viewer's Hello once in 500 ms.** It now does every 200 ms. We did not measure this change by itself.
- **One slow reply put off a viewer's next retry for ever.** With the above in place, the longest waits were still 960 ms almost exactly, even seconds after the takeover, and in one case with no fault at all.
  The client's first pause was as long as its last reply, which dated from the cold start. It now forgets that after 2 s. We had blamed the limit on Hellos for these.
- **Controllers passed an operator's cut only to the owner.** They now pass it to the standbys too, which act on it only once the owner has failed. A standby hears
  late of its owner's installs, so it cannot tell that a record is overdue.

## Measured

`tools/failover_sweep.py FAULT --node agent --sites 600`, run with `--controller-cores 4 --agents 4 --lanes 2` on a quiet machine of 32 cores. The failed agent had 150 sites and
100,000 viewers, and 15 of those sites were cut. The builds of each table ran in turn, once for each fault. The figures are for kill, pause and lose, in ms. No promise was broken.

| Three storms, of which the second is a link's | Before | With the first three changes |
|---|---|---|
| Time-to-fit p99 at the failed agent's sites | 508, 508, 329 | 331, 327, 304 |
| The link's storm, p99 over all its 60 sites | 134, 293, 145 | 130, 201, 134 |
| Requests over 500 ms | 506, 496, 113 | 71, 46, 80 |
| Longest request | 1,910, 1,484, 1,004 | 984, 1,054, 1,018 |

| Two operator's storms | With the first four changes | With all five |
|---|---|---|
| Time-to-fit p50 at the failed agent's sites | 310, 271, 254 | 147, 156, 144 |
| The same, p99 | 417, 384, 306 | 280, 334, 230 |
| Longest request | 548, 483, 416 | 773, 567, 558 |

The host starved the first two runs of *Before*, and the first of the second table's left column, so the gain in those pairs is overstated. The last run of all had one needless takeover, of 36 sites, which we
did not trace. The goal for requests, 1,000 ms, is met. The operator's goal of 250 is missed by up to 84, and the link's of 150 by 51 or more for a pause, which takes 100 ms to notice.

A moved viewer now stays unmeasured until the round reaches it, like any other: up to 10 s on a lane of 50,000. In these runs, 5 to 7% of all reports went unread.

## Calls paced by their Hellos

A fixed 5,000 calls a second left the last viewers of a large lane unmeasured for 10 s, and each request of theirs first waited 120 ms for a check-in. A lane now keeps 250 calls unanswered at a time, and gives one up after 50 ms. Viewers that are away therefore go at the old pace, and the others as fast as the lane welcomes them.
`LargeTakeoverTest` has 12,000 over within 2 s. On real processes, an agent with 25 sites and 17,000 viewers was killed, with the builds in turn on eight busy cores. The lab ran 108 to 262 ms late at p99, so only the comparison counts.

| Joins at its sites in the next 2 s, ms | Fixed pace | Paced by Hellos |
|---|---|---|
| p50 | 475; 275; 197 | 548; 585; 535 |
| p99 | 2,047; 2,411; 2,212 | 1,396; 1,459; 1,400 |
| Longest | 3,373; 3,148; 2,898 | 1,557; 1,537; 1,449 |

The median is worse, since the same Hellos now come in a shorter time. In a profile of the fixed pace, the standby's compiler took more CPU than its lane in the first 1.5 s. With two sites on the lane, the p99 was 158 ms before the change.
Sharing one clock between a site's agents would spare the Hello, but released clients say it after every redirect, so that was not built. [A call now carries the Welcome](where-a-takeovers-time-goes.md), and a quota has replaced this window.

## Where the CPU goes

`perf` on 120 sites with 80,000 viewers and no storm, for each half of them:

| | Cores | Largest parts |
|---|---|---|
| Owner | 0.36 | Reading reports 48%, of which `recvmmsg` 14 and finding the session and its cache misses 14. Surveys 10%. The rest of each tick 4%. |
| Forwarder | 0.15 | Writing and syncing its log 21%, switching threads 12%. |
| Standby | 0.06, and 0.17 while the whole audience checks in | Then, check-ins 58%, most of it in Netty and the kernel. Ticks 7%. |

We had guessed that advancing every site every 10 ms was a large cost. It is about 0.01 of a core for 60 sites, so we left it. No single method takes over 6% of an owner.
What would help is fewer wake-ups, and looking up a batch of sessions at once so that the cache misses overlap. Neither was built.

## Against 0.1.0

The same 600 sites on the quiet machine, for the 22 s after the cold start, with a link's storm, an operator's, and no fault. The builds ran in turn.

| | `4f030bc`, three runs | With standbys, two runs | Without, one run |
|---|---|---|---|
| Cold start, s | 13.1, 11.9, 10.5 | 14.9, 14.4 | 11.6 |
| Join p99, ms | 36, 34, 32 | 62, 50 | 55 |
| Time-to-fit p50, ms | 67, 60, 56 | 56, 55 | 56 |
| Time-to-fit p99, ms | 100, 88, 90 | 98, 107 | 114 |
| Cores of agents | 2.7, 2.7, 2.5 | 4.6, 4.5 | 3.2 |
| Cores of all nodes | 7.2, 6.7, 6.2 | 9.8, 9.2 | 7.9 |

So standbys add 17 to 24% to all nodes, but 40% to the agents, and 3 s to the cold start. The slower joins and storms are there without standbys too.
Requests wait while a fallback stands, which may explain the joins; we did not check.
