# A viewer was raised late, behind a first audience

**Found by** every run at 2 and 5 million viewers. Each had 2 to 8 findings of `priority`, for raises that had not come after 8 to 11 s, while the first audience joined a cold machine that was slow or full.

## Reproducing it

We played one such machine: 50 sites of 667 viewers, with an agent of two lanes, its standby and a forwarder on two cores. The lab's viewers had a third core, and one controller and the runner a fourth. Every node was told that it had four.
A CPU hog on shared cores did not reproduce it. The lab's viewers then ran 14 s late, and the checker asks nothing for reports that were not sent.

A probe noted every viewer's reports and state at each survey, and every record. **The reports were read and fresh, and the surveys showed the room.** This is one viewer, who had been admitted at 400 kbit/s.

| s | |
|---|---|
| 0 | A survey shows room for 9,000. The site asks for a turn to plan. |
| 2.2 | It plans the raise, in a record with 92 joins. |
| 3.4 | The record has expired before it was installed, and is voided. |
| 7.3 | The site's next turn plans the raise again. |
| 8.1 | The viewer has it. |

So neither the lab nor the checker was at fault. The lanes had a quarter of a core each, and planning had a tenth of that.

## The causes

| Cause | Mend |
|---|---|
| Before a site plans, the lane catches up with its datagrams and may survey. That often used the slice up, and the site then went to the back of the queue. A slice served about one site, so each had a turn every 2 to 5 s. | A site keeps its place until it has planned. After 400 ms it plans one record at its next chance, which is often just after its survey (`PlanningTurns`). |
| A receipt only woke its site, which then queued behind the other sites' chores. A raise has about a second to reach the forwarder. | While any site waits for a turn, a receipt installs its records at once. |
| After two voids for age, a site planned without measurements until a turn found no request waiting. With one record in a turn and a stream of joins, none did. We found this by reading. | Only the requests that wait at the void are planned so (`ChainWriter`). |
| Rehearsals and compilers had half of the cores. | See [serving first](../serving-first.md#a-second-look). |

`VoidingTest.butOnlyThoseThatWaitedThenSoAStreamOfRequestsStarvesNoRaise` and two cases of `PlanningTurnsTest` were seen to fail without their mends.

## What it gained

Old (`645199e8c`) and new ran side by side three times, among eight such machines on a host of 32 cores, with fresh seeds and data in memory. The host withheld 50 to 79 core-seconds of each round's 2,900.

| In each run | Before | After | With the quick compiler's old share |
|---|---|---|---|
| Findings of `priority` | 15, 2, 0 | 0, 0, 0 | 0, 0, 0 |
| The longest that the checker saw a viewer wait, s | 11.2, 11.1, 10.1 | 5.0, under 1.5, 6.0 | 4.1, under 1.5, 2.0 |
| The first audience, s | 51, 49, 47 | 34, 27, 32 | 35, 31, 36 |

In the first of the new runs the kernel dropped many reports, for which the checker asks less. None of the other nine runs with two lanes and these mends, under other priorities and compilers, had a finding either.
The mends were not timed apart. One run with the first three, and rehearsals that only rested longer, still had 5 findings, on a host so loaded that a lane's sweep of its sites took 5 s.

**Left.** The audience now arrives before the optimising compiler has done its work, and on two cores the lanes may then lose reports. In 22 later runs of that machine the kernel dropped datagrams in 10, and in 8 of those over 2% of the reports, up to 44%. The old build dropped none in its three, nor did one lane in six. The last ten of the 22 had no finding, and we did not keep the others' verdicts.
A lane that gets under a quarter of a core while it is cold spends that on Hellos and retries, and can still raise late.
