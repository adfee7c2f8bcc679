# The independent check

## The problem

The lab, the checker and the client were written beside the product, so they can share its misunderstandings. The lab's
viewers are well behaved in just the ways that the agent expects. `tools/outside-check` was written from the manual, the
`.proto` files and `--help` alone. [The manual's page](../tools/outside-check/README.md) says what it checks.

## Choices

| Choice | Why | What it costs |
|---|---|---|
| Python's standard library, own protobuf and SipHash | Nothing can be borrowed from the product, and it shows whether the manual is enough to write a client. | 3,220 viewers, not millions. |
| A catalog with measured scores | Goals follow from a table, so the judge needs no quality model. | Loss and `max_groups` go untested. |
| Times of moves from the forwarder's clock, mapped by the least lag seen | A slow monitor cannot make a move look stale or a handoff long. | |
| Each process of the tool records its own stalls; a time limit grows only by those | The machine's load average was 30 to 56. A fixed margin would be too small on one run and hide a fault on the next. | Full runs stalled for 0 to 29 s. A short run on two shared cores stalled for 50 s, so there the time limits say little. |
| Proxies hold bytes in a partition, and deliver them after it | That is what TCP does, and it makes records arrive 6.5 s old. | |
| Ports below the ephemeral range | No connection can take a killed node's port. | |

Faster failover made its faults too coarse: they lasted seconds, and met a cut only by chance. Hence the ambushes.

| Choice | Why |
|---|---|
| They follow the other faults | With only the leader failing, every cut must arrive, and no excuse is needed. |
| Most cuts take 10 to 25% of a site's load | One site then gives many cuts that move viewers, without waiting for a recovery. |
| Early faults are drawn more often | On loopback a cut takes about 6 ms. Drawn evenly from -10 to +30 ms, half the faults came after it. |
| 0.3 to 0.9 s between them | False alarms in quick succession earn a leader patience, and it would no longer be deposed. |
| The verdict counts what came about | A fault's measured time, a changed leader and a record's size, not what was meant. |

## What it found

The first full run showed faults 1 to 3. Fault 4 showed once fault 2 was fixed, and faults 5 and 6 much later.

| # | Promise | Fault | First seen | Outcome |
|---|---|---|---|---|
| 1 | `fresh` | A retried request carries its report. One made under an earlier agent was read on the new agent's clock, and every agent's clock starts near the same value, so an 82 s old report passed as new. | 5 of 8,325 moves up | Fixed in 714bbf8. |
| 2 | A retry gets the same answer | A new agent refused an old, admitted request as `AGENT_CHANGED`, which means "had no effect". | 3 of 4,232 retries | Fixed in 714bbf8, but for a join that the viewer has left again. The manual now states that limit. |
| 3 | `priority` | While a recovery was held, a channel change or a new link state raised lower priorities, and higher ones waited. In one case 9 critical and 18 premium viewers waited 3 s more with 557 Mbit/s free. | 1 of 352 records that opened a group for a rise | Fixed in d5c8a7a. See the note below. |
| 4 | A retry gets the same answer | A leave that an earlier agent had refused was answered `ADMITTED`, though the viewer had joined since and kept watching. | 1 of 9,375 retries | Fixed in 4b20634, but for a viewer that is not watching, which the manual states. |
| 5 | `priority` | A budget rose twice, 3 s apart, so the first rise's late wave and the second's early wave fell due in one planning. The early wave held the late one back for 3 s more, although the site no longer counted as short. Channel changes and new link states then raised `basic` viewers while 12 to 15 `standard` ones waited, with about 400 Mbit/s free. | 3 records, in one of seven whole runs | The late wave is now handled after the early one. `UplinkDampingTest` has the lost wave, for rises 2.9 to 3.3 s apart. |
| 6 | `priority` | When a fit lowered a channel, the uplink left over opened a group there for a `basic` viewer, while a `standard` one on another channel waited for as little. | Seed 110 | Fixed in 4836f5a. See the note below. |

Faults 1 and 2 were first hit by chance. The tool now repeats old requests just when their times look right on a new
clock. On the unfixed build that raised the counts to 11 and 23 stale moves up, and 25 and 17 changed answers, in two runs.

Fault 3's fix is for the channel change. The rise on a new link state was seen in one run, together with fault 1, and in
none of the 13 full runs after that was fixed. It has no fix of its own.

Fault 6 took [four tries](uplink-damping.md#two-more-ways-to-raise-the-wrong-viewer). The check meets it too seldom to show that it is gone,
so the evidence is from random sites of 3 to 10 viewers. With the fix, no cut passed over a higher priority in 920,000 such sites, of which
720,000 also had unmeasured viewers, changing links and joins. At 574427c, 597 cuts did so in those 720,000. A few other records still do, mostly during a recovery.

Those sites showed a fault that the check cannot reach, because its four tiers never exceed `max_groups`: protecting unmeasured viewers
[hid the cheap sets that a cut needs](promise-conflicts.md#protecting-the-unmeasured-hid-the-sets-that-a-cut-needs). bc723b9 ends the needless parking, and nearly all the
needless lowering. These counts are from 720,000 new sites of 5 to 13 viewers, most of them unmeasured and on one channel. None broke `budget` or `max_groups`.

| | 70feab2 | bc723b9 |
|---|---|---|
| Records that parked although the lowest tiers fitted | 1,221 | 0 |
| Viewers lowered for budget although their tier fitted | 460 | 6 |
| Unmeasured viewers lowered although a set with all their groups fitted | 87 | 104 |

8f90049 nearly ended the second row, but could lower an unmeasured `critical` viewer where lowering a `premium` one made room. 58ebf27
[fixes that](promise-conflicts.md#protecting-the-unmeasured-hid-the-sets-that-a-cut-needs): the example now gets the plan that it gets with ample budget.
In 1.4 million new sites, 58ebf27 lowered nobody for budget whose tier fitted, parked nobody needlessly, and broke neither `budget` nor `max_groups`.
Of their 13 million records, 47 passed over a higher priority, and none of those was a cut.

The third row is the case that [stays open](promise-conflicts.md#protecting-the-unmeasured-hid-the-sets-that-a-cut-needs). It happened 168 times in those
sites, 5 of them on the built-in ladder. On the same 400,000 sites, 58ebf27 has 62 where 8f90049 had 95.

The fixes for 2 and 4 narrowed a promise: a request that the viewer has itself superseded may be answered differently by a
new agent, which keeps no trace of viewers that have left. The check excuses only that case, and prints its count. It
still fails the records that showed faults 2 and 4.

The manual had two gaps, both mended. It did not give the width of the wire version after `TCST`; the guess of four bytes
was wrong. And it asked for request ids that always rise, although site time falls when an agent restarts.

## Where the tool was wrong

- It took a fall with the reason `RECOVERY` for a move without a measurement. An install of several records shows the net
  effect under the last record's reason, so a cut and part of its recovery look like that. Only such installs are excused.
- It wanted an agent that starts while cut off to refuse at once. That agent has 2 s to notice too; it took 0.8 s.
- Its plan for sparing a lowered viewer paid for both the old tier and the new, and so could miss a fault. A doctored record
  showed it. The tighter plan found nothing more in the real records.
- It wanted a viewer to have heard of a move that was made after the audience had been closed.
- It wanted `pending` from a cut-off site even for the slower of two copies, which a newer declaration had rightly superseded.
- One cut took 4.1 s. One copy had gone to the isolated leader, and the other down a connection to a controller that had since
  restarted. The tool now dials again at once. Any client that sends two copies must retry the one that fails.
- It took a group as opened for a rise, although its top priority had come down into it. A `critical` viewer's channel change closed a
  2,500 kbit/s group elsewhere. A `premium` viewer there, too late with its reports to move up, landed in a new one of 1,000, and two
  viewers at 400 rode along. Without that group it would have fallen to 400. Such a group is now excused, unless someone in it
  outranks all who came down.
- Its excuse for a net fall covered only the reason `RECOVERY`. In seed 602 a cut-off site's budget fell to 12,410 kbit/s, which parked
  three viewers in the ledger (version 1416), and rose to 400,459, which resumed them at 400 (1417). On the site's return they stood at 2,500, 1,000 and 1,000
  for `OWN_LINK` (1420). The forwarder got all of that in one install, so the tool saw falls from 5,000, 5,000 and 2,500 for `OWN_LINK`, on reports of 50,000.
  They were lowered for budget, and each rose to its device's goal. No ledger read caught versions 1418 and 1419.
  Since b1adaa0 a fall is excused if a ledger read inside the install shows the viewer lower still, under a budget below both the earlier load
  and that read's load with the old tier kept. Later reads must only rise, up to the new tier, and a fresh report must support that tier.
  Of that record's 2,974 judged falls, only those three need the excuse. They fail again when doctored reads show no cut, room for the old tier,
  a return to it, or a second fall. The excuse does not ask whether lowering that viewer freed anything, and unread versions are not judged.

## Runs

Before the ambushes, seeds 1, 2, 4, 7, 8 and 9 passed on 35adc6d, each in 141 to 155 s with 131,000 to 144,000 cases.

With them, seeds 102 to 104 ran on 01e3f5f and 105 to 107 on 5ecff1a, three at a time on 7 cores each, in 200 to 224 s. Seed 103
showed fault 5. Seed 102 passed once its record was judged without the mistake about the slower copy, and the others passed. In each,
2 to 12 retries fell under the stated limit. Together they had:

| Cases | |
|---|---|
| 2.9 million | judged |
| 312 | ambushes, 139 of them on a link's cut and 96 just after another controller's restart |
| 105 | leaders deposed by a brief pause |
| 191 | records that moved over 1,100 viewers |
| 347,421 | moves that the viewer had to hear of within 5 s |

An ambushed cut reached the forwarder in 19 ms at the median, and 74 ms at worst.

Seeds 108, 109 and 111 passed shortly before af7d87a, and seed 110 showed fault 6. These then ran on 574427c, one at a time on 8 cores,
in 195 to 239 s. Each had 52 ambushes among its controllers' faults.

| Seed | Faults of controllers, agents, forwarders | Cases judged | Violations | Retries under the stated limit |
|---|---|---|---|---|
| 110 | 70, 10, 8 | 479,160 | 1 of `priority` as first judged: the tool's mistake about a group that is open anyway. 0 when the same record was judged without it | 9 |
| 201 | 69, 10, 8 | 447,447 | 0 | 2 |
| 202 | 70, 10, 9 | 492,766 | 0 | 1 |
| 203 | 69, 10, 9 | 507,693 | 0 | 1 |
| 204 | 68, 11, 9 | 471,290 | 0 | 1 |

Seeds 201 to 204 passed before that mistake was mended. A run is no exact replay, so seed 110 says little about fault 6's fix.

These ran on 70feab2, one at a time on 8 cores, in 200 to 216 s, again with 52 ambushes each.

| Seed | Faults of controllers, agents, forwarders | Cases judged | Violations | Retries under the stated limit |
|---|---|---|---|---|
| 301 | 68, 10, 9 | 473,477 | 0 | 3 |
| 302 | 70, 10, 8 | 431,283 | 0 | 7 |
| 303 | 70, 10, 8 | 498,699 | 0 | 3 |
| 304 | 70, 11, 8 | 488,661 | 0 | 3 |
| 305 | 68, 10, 9 | 470,507 | 0 | 1 |

They also pass without the excuse for a group that is open anyway. It could apply to at most 123 of the 19,667 groups that rises opened in them.

These ran on bc723b9, one at a time on 8 cores, in 206 to 220 s, with 52 ambushes each.

| Seed | Faults of controllers, agents, forwarders | Cases judged | Violations | Retries under the stated limit |
|---|---|---|---|---|
| 401 | 70, 12, 8 | 464,734 | 0 | 7 |
| 402 | 71, 10, 8 | 474,022 | 0 | 6 |
| 403 | 70, 10, 9 | 480,547 | 0 | 0 |

These ran on 8f90049, one at a time on 8 cores, in 212 and 215 s, with 52 ambushes each.

| Seed | Faults of controllers, agents, forwarders | Cases judged | Violations | Retries under the stated limit |
|---|---|---|---|---|
| 501 | 69, 11, 9 | 476,686 | 0 | 11 |
| 502 | 69, 10, 8 | 491,548 | 0 | 1 |

These ran on 58ebf27, one at a time on 12 cores, in about 200 to 220 s, with 52 ambushes each.

| Seed | Faults of controllers, agents, forwarders | Cases judged | Violations | Retries under the stated limit |
|---|---|---|---|---|
| 601 | 70, 11, 8 | 484,663 | 0 | 32 |
| 602 | 68, 11, 9 | 447,937 | 3 of `fresh` as first judged, so the run failed: the tool's mistake about a rise for `OWN_LINK` within an install of several records. 0 when the same record was judged without it | 3 |
| 603 | 70, 10, 8 | 460,685 | 0, also without the excuse that seed 602 led to | 11 |

The build's run has 25 s of faults, 2 of them ambushes. On two cores it took 73 s, and 77 s beside it without the ambushes; on a
busier machine, 103 s. It plays only the first few cards of each deck, so it can miss faults like those above: run the whole tool
before a release.
