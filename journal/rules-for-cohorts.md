# Large sites: a fallback as rules for cohorts

## The problem

In 0.3.0 a cut of 5,000 viewers took 51-66 ms and one of 50,000 took 490, against floors of 3.8 and 52. The plan was already made for
[cohorts](planning-a-fallback.md#cohorts), but was then written out as a `Change` for each viewer. Those objects were built, encoded, decoded, checked, applied
to a copy, encoded again for the log, and applied to a second copy with a handoff tried for each.

## The decision

A fallback's record now holds `CohortRules`: for each group that closes, where each of its cohorts goes. The number of rules is bounded by the catalog
(groups × devices × priorities), not by the audience. Each node carries them out in one flat pass over a copy of its table, and the forwarder swaps that copy in.

| Cut to 30% of need; compiled code, cold caches, median | 667 viewers | 5,000 | 50,000 |
|---|---|---|---|
| Viewers moved; rules | 357; 272 | 2,114; 1,109 | 15,191; 3,500 |
| Bytes as rows; as rules | 7,865; 3,984 | 46,916; 11,411 | 350,387; 21,199 |
| The plan itself, µs | 480 | 1,170 | 2,230 |
| Make, encode and decode it as rows; as rules, µs | 140; 110 | 425; 96 | 3,235; 142 |
| Check and apply it as rows; as rules, µs | 150; 103 | 524; 296 | 3,790; 1,840 |

So the rules gain nothing at a usual site, and the fit is not quite independent of the site's size. Two passes still look at each viewer, to count it and to move it.
The uplink could be said to fit before the second, but a real bridge has to move each viewer's port anyway.

**Beside 0.3.0.** A node says `reads_cohorts` on each link, and is otherwise given rows, which any node can make from the rules. Such a node may hand the rows back
with a further cut, so two fallbacks are compared by their moves when their bytes differ. Asking every agent of the site first was rejected, since an old standby can arrive while a fallback stands.

0.3.0 would take a record of rules in its log for damage, and set the whole log aside, even for a fallback that ended long ago. So the log keeps fallbacks in a field
that 0.3.0 skips. A forwarder that is rolled back under a standing fallback is then one with a slightly old disk, and an agent puts the fallback back.
`tools/rolling-upgrade.sh` passed in both directions, with a cut every 2 s.

## Each change by itself

The stage times are medians from `tiercast stages` on an 8-core virtual machine, in one or two runs. The others are from a loop in one process.

| Change | 5,000 viewers | 50,000 |
|---|---|---|
| Swap in the checked ledger, and start no handoffs (`08f4b258`): the stage "deliver", ms | 1.6 → 0.9 | 21 → 1.0 |
| Copies share the index of viewers (`d31436bd`): a copy, µs | 33 → 20-35 | 380-410 → 150-330 |
| The copy on which the answer is judged becomes the table (`c97ddcf3`): the forwarder's lane, ms | 1.3 → 0.55 | 15 → 3.5-6.4 |
| Seal 2,048 datagrams during the sync, and the rest while those are sent (`60216208`): the stage "confirm", ms | 2.6 → 0.3-0.8 | 18-22 → 0.2-2.1 |
| A watcher is shown the rules, not each viewer twice (`f2b0928f`): until the lab sees the uplink fit, ms | 11.8 → 10.1-10.2 | not timed alone |
| A mend's table is encoded once, and its repeat waits longer for a large one (`9f5e18f0`) | not timed alone | Encoding was 8% of the lane's samples over three cuts |

Sealing later moves time from "confirm" to "tell". At 50,000 their sum fell from 82-86 ms to 54, and at 5,000 from 9.5 to 5.8. The runs after it also had the rehearsal.

The gain for watchers is in the lab's figure only, since a real site has no watcher. The lab dates the fit by when that list of viewers arrives, which is still
2 ms after the delivery at 5,000 viewers and 12 ms at 50,000.

## Where it stands

These include [the rehearsal](rehearsing-a-cut.md), the sender threads and their priority. Everything ran on one 8-core virtual machine, the controllers and the lab too. Each figure is one cut's p99 until told, in ms.
The lab for 0.3.0 gave its monitor no priority, dated datagrams by the batch, and was sent rows.

| Scenario | 0.3.0 | Now | Floor |
|---|---|---|---|
| `large-sites`: 5,000 by its link; 50,000 by the operator; 50,000 by its link | 105; 221; 588 | 18; 64; 88 | 3.8; 52 |
| Ten sites of 5,000, cut in turn to 30% | 35-85 | 11-16; in two earlier runs 11-25, with one of 45 and one of 52 | 3.8 |
| One site of 50,000, cut three times | 309, 398, 509 | 50, 61, 88; earlier 46, 58, 78 and 44, 72, 81 | 52 for most of the site |

An earlier run of `large-sites` gave 117, 111 and 141. There the confirmation overtook the turn that seals the datagrams, so the 5,000 were told one by one. The agent now seals them then too.

| Stage, median ms | 5,000 | 50,000 |
|---|---|---|
| The reading reaches the agent | 0.8 | 1.0-1.5 |
| Plan | 2.4 | 1.8-2.6 |
| To the forwarder, and its check | 1.5 | 4.5-6.5 |
| Sync and deliver | 1.2 | 1.8-2.5 |
| **The uplink fits** | **5.7** | **10.5-12** |
| Tell, which is mostly the kernel's sending | 5.3 | 45-74 |

The plan and the check take twice to three times as long as in a loop. Their code is less warm, and the check's copy is 2 MB of fresh memory at 50,000.

**Neighbours are not shielded.** By these stages, a site of 50,000 holds its lane at the agent for some tens of milliseconds, at the cut and again at the answer. Its neighbours' waits were not measured apart. Give such a site a lane of its own.

**Its own requests fall behind after a cut,** for 10 s and more (0.3.0: 27 s). While the budget binds, the leader walks a channel's viewers for each request, and a popular channel there has thousands.
In `large-sites` the joins' p99 is 40 s, against 63 in 0.3.0, so those cuts strike a site that is still admitting its crowd.

## Wrong guesses

- **Rules were slower at first.** The check rose from 2.0 to 3.0 ms at 5,000 viewers, and from 0.7 to 1.8 in a storm of usual sites. The warm-up knew only rows, so the new code was interpreted.
  Whether code is compiled matters more than how much it does, which is the case for [rehearsing the live path](rehearsing-a-cut.md).
- **Starting a flight recording in a running node spoils the next cut.** Plans then took 60-100 ms, with `retransform=false` too. It probably discards compiled code.
- **The mend seemed to need a flat encoding.** It held the lane for 190 ms in those spoiled profiles. What was true in them is that each repeat encoded the table again.
