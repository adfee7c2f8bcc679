# An agent's lane under load

**Problem.** At 2 million viewers on 30 slow machines, the agents took 20 cores in calm and 53 in a shortage's burst, against a goal of 12 for all sites. A site of 50,000 should answer joins in a shortage within 50 ms, and a mass wake within 250.
**We met none of these three goals.** The bookkeeping around the planner is much cheaper now, and cuts meet theirs in both scenarios.

## What an owner of 100 sites spent there

| Percent of its CPU | Calm | Burst |
|---|---|---|
| Reading reports, over half of it in the kernel | 18 | 10 |
| Planning | 13 | 8 |
| Surveys | 10 | 4 |
| Compilers; the collector | 10; 4 | 3; 13 |
| Describing requests, most of which the turn never planned | | 9 |
| Searching the tail, and working out the limit for each of its steps | | 12 |
| Going through the waiting requests | | 3 |
| Counting the shortage for the summary | | 3 |

The calm profile is flat, and [its larger parts](sites-in-calm.md) have been tuned before, so we left it nearly alone.

## Each change

These are ms of CPU in the methods that each change touches, from async-profiler. The builds before and after all of them ran side by side, three times, on simulated clusters.
In the *rush*, 90% of 9,000 viewers at six sites change channel twice under half of their need, with a round trip of 200 ms. The *large site* grows to 20,000 viewers, and is then short of uplink for 30 s.
A limit of 70 s stopped the large site's runs and one later run of the rush. Their counts suggest that only the checker was left.

| Change | Load | Before | After |
|---|---|---|---|
| A request is described only when the planner reads it. | Rush | 482, 534, 516 | 188, 130, 190 |
| The same, where the planner reads them all | Large site | 210, 224, 286 | 252, 296, 300 |
| The limit is worked out once for each budget in the tail, and the links are looked at only when work is due. This includes a shorter search of the tail, like the one that is now in `Chain`. | Rush | 424, 1,008, 590 | 172, 242, 194 |
| The queue is gone through only until the planner is full, and wholly four times a second. | Rush | 666, 566, 942 | 140, 118, 130 |
| The same, with a short queue | Large site | 88, 78, 86 | 88, 134, 118 |
| A survey fetches no `Session`, only its row. | Large site | 320, 430, 390 | 272, 392, 308 |
| The metrics' count of the audience, which plans the whole site, has a thread of its own. This row has the lane's part. | Large site | 124, 162, 138 | 20, 26, 22 |
| The shortage is counted less often from 20,000 viewers up, with one look-up of each device. | Large site | 236, 316, 314 | 110, 140, 124 |
| All of `AgentSite.advance` | Rush | 4,768, 6,174, 6,172 | 4,394, 4,392, 4,652 |
| | Large site | 5,364, 6,042, 6,310 | 4,930, 6,194, 5,830 |

The planner itself took longer in every pair, by 3 to 40%. We guess that it now meets the cache misses that others had met for it, but did not trace that. We did not run the full fleet again.

## A site of 50,000

These are single runs of real processes on five shared cores, with a round trip of 10 ms. The link falls to 1,200 Mbit/s. They were stopped before the checker had ended.

| | Before [cuts went first](cuts-first.md) | With all but the last change, under the profiler | With all |
|---|---|---|---|
| The last viewer's datagram is sent, ms | 136, with 73 to confirm | 95, with 25 until the agent read the link | 52, with 33 to send |
| Joins' p99 in the shortage, ms | It had not yet admitted its crowd. | 53 to 109 in spans of 2 s | 73, with a median of 17 |

The lane is busy for a quarter of the time. What is left are its long steps: a survey of 13 ms twice a second, the planning of its news, and a review of up to 25 ms. A join can meet one at each of its three visits to the lane. Cutting those into slices is the next thing to try.

## A mass wake

One lane had 15 sites, with about 10,000 viewers. At eight of them 80% woke together, the links were halved 0.2 s later, and a second after the wake 60% renewed their tickets. All processes had the quick compiler alone, on five shared cores.

| p99 in ms | Before, one seed | After, that seed and four more |
|---|---|---|
| Time to fit | 47 | 31, 25, 39, 38, 21 |
| Joins | 1,200 | 1,448, 951, 1,699, 1,697, 505 |
| The lab's lag | 49 | 135, 29, 39, 200, 210 |

Every promise was kept, and nothing was refused for overload. The joins did not get quicker. In the run that we took apart, the requests of the wake itself had a p99 of 132 ms, and the tail was the 3,300 renewals.
Each asks for its channel again, and under a binding budget each takes a record of its own, which every controller, the forwarder and the standby apply too.

With 36 sites and 12,000 viewers on the waking lane, joins took 5.2 s before and 5.5 s after the first of these changes, and the agents left a tenth of the reports unread. That lane got under half a core, and its profile was flat, at about 250 µs for a request.
The goal needs a tenth of that. It would take one record for many requests in a shortage, and more lanes.

[Renewals now share records](a-crowd-renews.md), and the lane reads a crowd's datagrams ahead.

## Surveys in parts

A site is now surveyed 4,096 viewers at a time, 8 ms apart (`d2bd0125`). The whole is dated by its oldest part. A site with shared lines is still surveyed in one go, since each line needs all its screens.
One site of 50,000 was held at 1,200 Mbit/s, with the change on and off in turn, on four cores of a busy machine and with the quick compiler alone.

| Joins' p99, ms | In parts | In one go |
|---|---|---|
| Over a whole run, with its cut and the lab's lateness of 78 and 211 | 227 | 242 |
| From 3 s after the cut, timed from the sending, in two runs that were stopped before the checker ended | 51, 47 | 77, 64 |

## The sites' CPU at full size

These profiles are of one of 30 slow machines in `short-evening`, with 100 sites. Its owner took 0.50 of a core in calm and 1.15 in the burst, its standby 0.12 and 0.20, and its forwarder 0.24 and 0.28.
The goal of 12 cores for the fleet allows 0.40 for all three, so **even in calm they take twice that.**

| % of the owner | Calm | In and after the burst |
|---|---|---|
| Reading reports, half of it in the kernel | 21 | 12 |
| The planner | 8 | 24 |
| The rest of writing and installing records | 11 | 13 |
| Writing and reading TLS | 13 | 9 |
| Surveys | 7 | 4 |
| Requests' datagrams | 5 | 5 |
| Waking | 5 | 3 |
| Compilers; the collector | 5; 2 | 2; 7 |
| Counting the shortage | | 2.5 |

The forwarder spends 18% on its log, 13 on writing TLS and 16 on switching threads. So in calm most of the cost is still that of [single requests](sites-in-calm.md), each of which wakes several threads with cold caches.
Gathering them on a beat of 10 ms would share that out, but would add 5 ms to the mean join, which misses its own goal. We did not try it.

We made two small changes. The figures are ms in the methods concerned, for 12 sites at half of need in which 90% change channel, with the builds in turn.

| | Before | After |
|---|---|---|
| A site of 667 counts its shortage every 2 s, and not twice a second (`9ac33883`). A new budget is still counted at once. | 73, 102, 105 | 22, 33, 23 |
| The raise timers are two sorted arrays, in place of a new map for each record (`6d66390f`). | 63, 38, 48 | 18, 13, 6 |
| The whole planner, for scale | 1,489, 1,464, 1,925 | 1,350, 1,689, 1,512 |
