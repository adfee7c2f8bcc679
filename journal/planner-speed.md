# A cheaper cut

## The problem

In a storm each controller thread plans five to ten cuts in a row, and each record is then applied to a ledger in five processes.
[In place](time-to-fit.md) a plan took 1 to 3 ms. The aim was half the time and half the allocation, with the same decisions.

All figures are from JDK 17 with ZGC and no speculative traps, on a shared 32-core machine whose load went from 1 to 40. The same
build's median ranged from 364 to 458 µs, so only runs made side by side are compared. Nothing here was measured in place.

## Result

`PlannerBenchmark`, the builds running at the same time on two cores each, twice. The slower median of each pair is shown, with its p99.

| Work, at 667 viewers unless stated | Before: p50 / p99 µs, KB | After |
|---|---|---|
| Cut to 30% | 382 / 469, 551 | 237 / 327, 315 |
| Cut to 3% | 412 / 543, 656 | 252 / 383, 385 |
| Cut to 30%, 5,000 viewers | 1,748 / 2,013, 2,205 | 1,339 / 1,557, 1,522 |
| Cut to 3%, 5,000 viewers | 1,994 / 2,185, 2,781 | 1,358 / 1,504, 1,826 |
| Check and apply the cut to 3% | 146 / 218, 66 | 53 / 96, 16 |
| The same, 5,000 viewers | 952 / 1,235, 378 | 310 / 789, 87 |
| Review | 290 / 378, 356 | 167 / 223, 196 |
| First look | 82 / 134, 115 | 60 / 94, 50 |
| Channel change at half of need | 45 / 156, 32 | 28 / 118, 26 |
| Channel change after a recovery | 1.6 / 37, 5.5 | 1.5 / 16, 2.4 |
| Taking a digest | 1.6 / 2.5, 0 | 1.7 / 2.4, 0 |

A cut takes about 60% of the time and bytes that it did, so half was missed. Applying takes about a third.

The benchmark hashes its decisions, and only the row after a recovery differs, as intended. For the other changes, a throwaway test
also compared every record of 600 random histories (odd ladders, unmeasured viewers, new leaders) between the builds, and found no difference.

## The planner

The profile was flat: menus 26%, making and classifying seats 23%, moving viewers 14%, standings and their sums 13%, solving 10%.

| Option | Effect on the cut to 30% | Kept |
|---|---|---|
| Ladders with equal contents share their arrays; demands are immutable and shared; a menu has tables in place of searches; a standing points into its menu; a set that parks someone is not summed once a cheaper one parks nobody; the ledger is read ahead | 551 to 463 KB | Yes |
| Share the menus of channels with one viewer | 394 KB | Yes |
| With two | 366 KB; with all the above, 449 to 241 µs, the first on a slow run | Yes |
| With three | 358 KB | No: the benchmark visits the same sites again, which flatters rare audiences |
| One builder for all of a record's moves; smaller tallies; the survey's sums made on first use | 315 KB, 241 to 230 µs | Yes |
| Regrouping returns the open tiers; a viewer at goal stays without a search | 240 to 233 µs, within noise | Yes |
| No seat for a viewer plainly at goal | First look: 95 to 50 KB, 59 to 56 µs | Yes |

The four runs that varied the sharing limit took 327, 332, 319 and 257 µs, which was the machine's noise; the limit was chosen by bytes.

Sharing could have cost more in cache misses than it saved. It did not, in these cases (p50 in µs, before and after):

| Case | Before | After |
|---|---|---|
| As in the benchmark | 364 | 232 |
| 4 MB written between cuts, to empty the core's own caches | 371 | 241 |
| All 400 ladders differ | 366 | 320 |
| Only the quick compiler, with its counters | 963 | 589 |
| The first 20 cuts of a JVM, two runs | 752, 695 | 669, 595 |

The last row's slowest cuts were 4 to 7 ms in both builds, so drills still matter.

Not built: dynamic programming over neighbouring tiers, which needs scores with one peak and so a second search for measured scores;
and seats in columns, since seats are 15% of the bytes. What is left is flat again, with menus of busy channels at a quarter.
Two fifths of a first look is regrouping channels that are at `max_groups`, usually to find nothing better. Leaving those to the
review would delay some viewers' moves up by seconds, so it stayed.

## The ledger

I had taken applying for cheap. It cost a third as much as planning, and runs five times or more. For the cut to 3%:

| Step | p50, µs |
|---|---|
| As it was: the preview kept two hash maps that grew from four entries | 178 |
| Look each viewer up once for the check; find repeats by a bit per slot; count members by group id | 99 |
| Read one value from each cache line of the ledger first | 67 |

The last step surprised me: 50 KB read in order takes 4 µs, and the same lines reached through hashes and lists took about 35.
A viewer now also enters its new group before it leaves the old, which keeps its channel in the index; that was not timed alone.

## Viewers left low

A ledger counts a viewer as lowered until it next moves, which can be hours after a recovery, and each request then looked over two
whole channels. A count of lowered viewers per channel would not have helped the busy channels, which are the ones that `max_groups`
leaves someone low in. The look now happens only when a channel's open groups change, since only then can there be one to spare.

## The link survey

`LinkSurveyBenchmark` gives nanoseconds per viewer, with viewers scattered in memory. The states are the same in all three.

| Step | Small pages | Huge pages |
|---|---|---|
| As it was | 252 | 246 |
| Count the fresh reports twice instead of up to six times, without branches | 188 | 231 |
| The caller first runs `LinkSurvey.prefetch` over the site's viewers | 93 | 91 |

I expected the filter's arithmetic to dominate. Over half was waiting for the viewer's two objects, one viewer after another.

## What this does not explain

By the benchmark's means, 11,000 channel changes, 6,000 digests, 2,000 plans after a digest and 200 reviews a second come to under a tenth
of a core. A controller uses about one, so most of its steady cost is outside the planner, or in caches colder than the benchmark's.

## Each kind of work

These figures of `PlannerBenchmark` are from before 0.4.0. One call, with its record built, going round 200,000 viewers' sites so that caches are cold. JDK 17 with a controller's collector
and compiler flags, on a 32-core AMD EPYC VM. Both versions ran at the same time on a busy machine, where medians differ by up to a half between runs.

| Work | Viewers at the site | p50, µs | p99, µs | Allocated, KB | p50 in 0.1.0 |
|---|---|---|---|---|---|
| A join | 667 | 2.6 | 33 | 2.8 | 1.9 |
| A channel change | 667 | 2.9 | 25 | 2.9 | 2.6 |
| A channel change at half of need | 667 | 111 | 311 | 44 | 40 |
| Planning after a digest that lists 20 viewers | 667 | 17 | 78 | 8.3 | 16 |
| A new leader's first look | 667 | 104 | 183 | 115 | 94 |
| 667 joins in one record | 667 | 513 | 846 | 570 | 451 |
| A review | 667 | 331 | 522 | 349 | 259 |
| A cut to 30% of need | 667 | 331 | 580 | 344 | 346 |
| | 5,000 | 1,683 | 2,024 | 1,680 | 1,960 |
| A cut to 3% of need | 667 | 587 | 1,166 | 420 | 393 |
| | 5,000 | 2,450 | 4,072 | 2,027 | 2,116 |

The slow joins are those that make a channel regroup. The built-in catalog's channels have few distinct ladders; when all 400 differ,
less is shared, and a cut takes about a third longer.
