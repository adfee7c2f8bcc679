# One round trip

In 0.7.0 a request was admitted only once the controllers had stored it, the forwarder had delivered it, and the controllers had stored the news of that. [The second commit](asking-the-viewers.md) let an opening withdraw any join that it was unsure of.
It [took a calm join from 14.6 to 34 ms](cost-of-the-first-corrections.md) at a round trip of 10 ms, and doubled a request's exposure to every stall of the controllers. It still lost a raise that a silent viewer had heard.

## The choice

[With one commit, a protocol must err in one direction](what-no-opening-can-know.md) after a forwarder's restart. A reviewer, a model, compared the options in the Spin model and on a patched copy of the fuzzer.

| Option | Outcome |
|---|---|
| Two commits, and ask the viewers (0.7.0) | Twice the wait, an opening that listens for 1.5 s, and two open bugs |
| One commit, and take undelivered raises back | The model loses a told raise with an old disk. |
| One commit, and trust a restarted forwarder's table | It loses an admission too. |
| Whatever is stored stands, with no voids | An early cut could not drop the tail, and would wait for it or be merged with it. |
| Overlap the forwarder's sync with the commit | Unsound on paper: a site that returns cut off cannot know whether the commit happened. |
| **One commit, and roll forward whatever nobody knows to be undelivered** | Chosen. It loosens two readings in [the promises](../docs/promises.md), both only after a forwarder's restart. |

That reviewer's first two drafts were wrong. One let a stored opening undo a fallback, and the other installed rolled-forward requests above a reading that had fallen meanwhile. Both are guarded now, by `source` and by `SiteOpener.isOutdated`.

## Where the build departs from the design

**A fallback does not drop its epoch's tail.** The design said that it does, since a fallback on version v shows that v + 1 was never delivered. That held in the model, which allowed a fallback only on a forwarder that had run all along.
The product also allows one after a restart, once every agent has handed its copy back. That shows only that nobody was *told* of v + 1. With that step added, the model refuses a request that a lost disk had delivered (`BUG_DROPS_THE_TAIL_UNDER_A_FALLBACK`).
We could have marked each fallback with whether its forwarder had restarted. Instead there is one rule: the tail stands, and each viewer gets the lower of its two tiers. It needs no new field and no second case.
Its price is that a stored join survives an owner's death, a fallback and then a forwarder's restart, which the second reading allows.

**`source` alone does not find a missed fallback.** A fallback on v is numbered v + 1, which is below the source of an opening that rolled v + 3 forward. So a fallback that stands always counts, unless the log's base is later than the table. Applying one twice is harmless.
`source` is still needed to tell an early cut that an opening has missed from an old table that it has rightly left behind (`BUG_FORGETS_THE_SOURCE`).

**A living owner rolls forward only what it had sent,** an opening included. It knows that the rest of its tail was never delivered.

**Requests in doubt give way first only in parking.** The planner has no rank between two priorities. But it resumes a parked viewer at the cost of lower priorities and never of equals, so the opening fits twice: as things stand, and with the doubted viewers of the priority at stake on the slate. It keeps the second if that spares a viewer who was watching.
We looked for the same trick for lowering, and found none on paper: starting such a viewer low can leave it passed over, which breaks the fourth promise. So among equals a cut lowers by quality, as any cut does.

## What went wrong on the way

- The model first lost a heard raise under the new rule for fallbacks. Its base moved only in a step of its own, whereas a real append of a record always names its opening as delivered. The model now does that too.
- The fuzzer (`lone` 49) found a ledger above its budget. Giving some members of a group a lower tier *adds* a group, so no record but the fit may follow those lowerings.
- The lab's checker knew only the log that came with a grant, so a living owner's roll-forward looked like an opening that raises. The simulation now shows it the steps up to the opening's `source`. That first missed restores (`restore` 8100032, 8100073, 8100123).
- `source` first counted a fallback's number, which a stored record can share (`default` 8100129). It is now a version of the chain.
- The fuzzer's judge took an opening for a cut only if it lowered the log's base, which may now lack an admission (`default` 810610). It may also be a cut of the log's end.
- A second reader, a model, found that the checker's doubt ended only at a record, so it allowed a late raise at a plain takeover that followed an opening. It now ends at the opening, unless the table may have been refilled.
- The same reader suspected that a rolled-forward join can displace a viewer from a full driven switch. It cannot while the forwarder has its disk, since the switch keeps what it had. After a lost disk it can, which is a known issue: the opening's install does not say who is in doubt.

## What it gained

We played `scenarios/calm-cuts.yaml` on 32 cores that ran nothing else of ours, with the nodes' folders in memory: 100 sites of 667 viewers, a round trip of 10 ms, and no fault. The builds took turns, and no run broke a promise. Times are in ms.
0.7.0 shared each lane's links to the controllers, and the later builds had 200 links, one for each owner and standby. A bare datagram to two controllers' disks and back took 10.4.

| | 0.7.0 (`c43c65e3`) | One commit (`c13ad030`) |
|---|---|---|
| Joins and channel changes, p50 | 40.3, 35.3, 32.1 | 16.5, 14.3, 14.2 |
| The same, p99 | 130, 84, 51 | 70, 72, 31 |
| A link's cut, p99 | 51, 25, 19 | 35, 24, 20 |
| Controllers' cores | 3.6, 3.2, 2.5 | 3.9, 3.3, 3.2 |
| Seconds that the cores waited for their host | 227, 55, 29 | 195, 67, 8 |

The host was busy during the first two pairs, so only the third met the goal of 15 and 32. The controllers' cores did not fall, but the two sides had different links, so this says nothing of the second append's cost.

## The beat

A leader proposes routine writes once in 5 ms, though the first after a pause goes at once. We tried letting a shard with under 500 writes a second wait for no beat at all (`bb73bb6f`).

| | With the beat (`270de10a`) | Without |
|---|---|---|
| Joins and channel changes, p50 | 13.8, 13.8, 13.4 | 13.8, 13.2, 13.4 |
| The same, p99 | 34.0, 30.0, 30.7 | 31.3, 27.4, 27.0 |
| Controllers' cores | 3.0, 2.9, 2.6 | 3.1, 2.6, 2.7 |
| Seconds that the cores waited for their host | 88, 10, 0.5 | 40, 0.9, 1.4 |

We had expected 2.5 ms at the median, and got none, since most requests already find their shard idle. The p99 gained 3 ms, and a full-size shard, which is never that quiet, would gain nothing.
It was taken out again, because it failed `DeclarationTest.aCutDoesNotWaitOutTheUsualSilenceOfAHungLeader`. Of 20 moments at which the leader hung, 19 took 13 to 18 ms as before, and the test's own took 106.
There the leader hung with entries on their way to a follower. Our guess from the log is that the follower had yet to apply the joins, and so did not take the declaration for a cut. If so, that window exists with the beat too.

**Later, with datagrams and blind storage,** `652401898` took turns with 0.7.0 three times on a quieter host. Joins took 13.5 / 26.7, 13.8 / 31.2 and 13.7 / 27.6 ms, against 32.6 / 53.7, 32.8 / 55.4 and 32.3 / 52.8. No promise was broken.
Cuts did not gain. A link's took 23, 19 and 25 ms at p99, against 16, 18 and 17, and an operator's 22 to 24 at the median, against 18 to 20. The newer lab gives each site its own links, and the older one does not.
