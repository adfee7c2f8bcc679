# The checker

The witness for `priority` described here proved too weak; [passed-over.md](passed-over.md) tells what replaced it.

## The problem

Seven promises must be judged from outside, for 2 million viewers, without the planner's or the ledger's code. A checker can fail in two
ways. If it cries wolf, people learn to explain its findings away. If it cannot fail, it proves nothing. We chose to make every rule
sound, to count the cases that each one really judged, and to test that each can fail.

## Decisions

**The forwarder's stream is the truth.** The promises speak of what a viewer *holds*, so the checker rebuilds each site's table from
deliveries, and holds everything else against it: answers, assignments heard, declarations and the controllers' last ledgers. A forwarder
that returns with an older table counts as down until it is mended, so the rules see one table that only moves forward.

**A witness for `priority`, not a solver.** Solving the knapsack again would need every viewer's filtered link, which only the agent
knows, and a live site may trail the optimum anyway. The promise itself says "if lowering only lower priorities would have made room", so
the checker builds that one plan. It needs no link data: the lowest tier is always an option, and so is any tier below a viewer's own.
The rule has found the most bugs. With the planner's amends removed, it fails 138 of 500 seeds.

A refusal is decided on some table between the request and its answer. Keeping all of those, or building a witness for every request in
case it is refused, would be costly at scale. Instead each site keeps a rising count of how much room its changes could have made, and
the witness must fit with that much to spare.

**Reports only with moves.** Recording 2 million reports a second would make the history the bottleneck. The lab writes a viewer's last
eight with each move, which is all that `fresh` needs. The order of recoveries is judged in hindsight, from the reports written when the
viewer that was passed over is raised at last. That rule found lower priorities getting scraps during a hold-down, 39 times in a
run at 3,000 sites, and not in 3,000 small seeds.

**Sites are independent**, so parts are checked in parallel. A history of 2 million viewers (579 MB) took 7.5 s and 40 s of CPU on a busy
32-core machine.

## False alarms, and what each changed

| Alarm | What had happened | Change |
|---|---|---|
| A move up that no report supported | The viewer went back to a tier that it had held a moment before. That was a poor decision, and was fixed, but used no old measurement | A tier held in the last 5 s is grounds |
| A move down on a clean link | A hold-down from an earlier move, which the promise allows | Not judged after such a move |
| A move down "for its own link" on a clean link | Two records in one install: up, then down. Their net effect bore the second's reason | Reasons count only if one record made the move |
| A request pending at a site that had been cut off for 3 s | A heartbeat, stalled by an earlier partition, arrived after all controllers had been paused | A cut-off dates from the controllers' last word |
| "Admitted but not delivered", 5 of 2.7 million | The watcher's first messages ran on cold code and arrived 69 ms late, and the forwarder's clock was mapped from those alone | A first pass finds each clock's offset from later messages too |
| "Never told", 3 of 8,000 seeds | With half of all reports lost or late, a new agent had not heard from the viewer in 5 s | Judged only once the viewer has heard from that agent, or after 20 s |

Each change makes a rule accept more, so each was meant to go no further than the promise's own words (some did; see the second reading),
and `PlantedBugTest` and the paired stories in `CheckerTest` had to keep failing where they should.

One change went the other way. After the planner began to call a lowering for `max_groups` a consolidation, the checker believed the
label. It now does so only if the channel has no group to spare, and that found one more planner bug.

## What it cannot see

- Whether a record was on a majority's disks. It sees only that nothing is lost when they lose power.
- Decisions inside an install of several records, and `priority` after a change of configuration.
- A stale measurement that happens to agree with the fresh ones.
- A viewer's device codec, link or loss, except through its reports. So a higher priority's goal is bounded from above, and some unjust
  refusals pass.

## Second reading

Each change was read again, in the code at dfdf9e0, against the promise's words.

| Change | Was the old rule wrong? | Is the new one as strict as the promise? |
|---|---|---|
| A tier held in the last 5 s is grounds | Strictly, yes: a poor move need not be a stale one. But the alarm found a real defect, and the exception outlived its fix | **No.** The promise lets past moves hold a viewer down, not raise it. A late good report that undoes a move down is just the bug to catch, and it passes. Remove the exception |
| No judging after a move for the link | Yes: hold-downs may depend on past moves | **No.** One such move excuses every later move down, for the whole run, and these are the viewers with bad old reports. The product's hold-downs never go below the present tier. Bound it to the seconds after a move up |
| Reasons count only if one record made the move | Yes, for moves down | **No.** It also excuses moves up, which need room whatever their reason. And an expired record is installed together with its mend, so this is the path that most needs judging |
| A cut-off dates from the controllers' last word | Yes: a site that still hears them is not cut off | **Nearly.** A `cut_off` event keeps its 2 s. With all controllers down, any fault near that moment adds 1 s and restarts the count when it ends, even one that could delay no message |
| Clock offsets from later messages too | Yes: it measured the watcher's delay | **Yes.** No message arrives before it is sent, so the least offset is the truest, drift aside. The rule itself is unchanged |
| A new agent gets 20 s to tell a viewer | Yes: the promise sets no deadline, and the agent had no address | **Yes**, though a run that ends within 20 s of an agent's fault leaves those viewers unjudged |

The first table leaves out two more:

| Change | Was the old rule wrong? | Is the new one as strict as the promise? |
|---|---|---|
| No refusal is demanded of an agent that may have lost its keys (9b7df2d) | Yes: a cut-off site that loses both agent and forwarder's disk may stay dark | **No.** Any earlier fault of the agent, with any recent one of the forwarder, is excused, even with the disk kept. Admissions are still caught |
| No move up is judged after a change of configuration (ffaa435) | Yes: the new lowest tier needs no measurement | **No.** It could judge rates above the lowest of both catalogs |

## Tightening

The five rules marked "No", and the one marked "Nearly", were then tightened. `FreshTest` and `CutOffTest` have a story on each side of every edge.

| Rule | Now |
|---|---|
| A tier held lately | No longer grounds |
| A move down after an earlier one for the link | Always needs trouble in a report. The suggested excuse for the seconds after a move up proved unnecessary |
| An install of several records | Needs grounds like any other. Two records that net a move down but end on a move up for the link could still raise a false alarm; we have seen none |
| An agent that may have lost its keys | Excused only after a restart, until it has had 4 s with its forwarder's table |
| A move up after a change of configuration | Judged, unless it is to the lowest tier of some catalog so far. The reason `CATALOG` no longer excuses it |
| The controllers' last word | A kill, or a forwarder's fault, adds no time |

We found a seventh on the way. The history writes 0 both for a dead link and for a viewer that reports no bandwidth, and any 0 was grounds
for a move up. Now only a trail of nothing but zeros is.

Under the new rules 11 of 7,500 seeds failed (816, 960 and 1292 are the first), all from one planner defect that the excuse for changes of
configuration had hidden. When `max_groups` is lowered and unmeasured viewers hold all of a channel's groups, a viewer with a weak link
is made to share the lowest of them, even one that was on a tier that its link carried: from 400 to 2,500 kbit/s on a link of 80. No old
measurement is used, but the move has no grounds and starves the viewer, so the rule stood, and the planner now lowers the unmeasured instead.

The hour of random faults on real processes (`7d3c04c`, 573 faults) passes under both the old rules and the new.

## On an overloaded machine

One `priority` violation in an overloaded run had never been diagnosed, so we overloaded four runs on purpose, on a machine that had other work too.

| Run | Cores | Generator lag, p99 | Violations |
|---|---|---|---|
| `storm.yaml` at 240 sites | 2 | 0.4 s | None |
| 82 random faults, 160 sites | 2 | 0.7 s | 64 `durable` |
| 304 random faults, 160 sites | 4 | 1.5 s | 54 `cut_off`, 12 `budget` |
| 80 storms, 200 sites | 2 | 37 s | 913 `priority`, 353 `never_dropped`, 18 `fresh` |

| Promise | What the history and logs show |
|---|---|
| `priority` | All are in the order of recoveries, the one rule that must assume that reports arrived. The first came just after a 5 s stall, and the five that we read were raised 0.4 to 0.9 s after the lower priority, as if with their next report. The promise allows that for lack of reports. It is an inference: the history does not show what an agent received |
| `fresh` | Each of the 18 had only 2 or 3 of its 8 reports on record. The lab handled the move about 5 s late, when newer reports had overwritten the grounds |
| `never_dropped` | The five that we read were true expiries: the viewer had gone and fallen silent, and its leave was held up until it was too old |
| `cut_off`, `budget` | All fell in two restarts of every controller. Refusals were heard after more than 3 s, and the controllers had not refitted a site 5 s after their ports opened |
| `durable` | One agent's lane restarted just before its forwarder was killed twice. Its log shows no restore of its own, so it seems never to have read the table; its sites were mended after 5.4 to 6.3 s in the five that we read |

We loosened no rule for these. The verdict now names a late lab beside its violations.
