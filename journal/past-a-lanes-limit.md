# Past a lane's limit

**The problem.** A lane that was short of CPU in a burst left requests without any answer for 10 s or more, and decided next to none.

**How we played it.** One lane had 62,500 viewers at 75 sites under binding budgets, and 42% changed channel in 5 s. It had the quick compiler alone, and shared its core with one or three busy loops, which left it 0.39 or 0.18 of it. Its viewers took no Ticks. These are single runs of 25 s.

| Each row has those above it | With 0.39 cores: unanswered for 2 s (longest) | Decided a second | With 0.18 cores: unanswered (longest) | Decided a second |
|---|---|---|---|---|
| Before | not run | | 20,030 (21.7 s) | 3 |
| Old datagrams are given up, more are read ahead, and catching up and the sweep end in time | not run | | 13,067 (23.3 s) | 33 |
| Woken sites are advanced for 10 ms at a time; the serial collector | 7,003 (8.4 s) | 1,071 | 14,296 (22.7 s) | 80 |
| Overdue datagrams get two thirds of the lane, and retries that crossed `PENDING` get no answer | **480 (2.8 s)** | 838 | not run | |

**The cause.** Each kind of work went on for as long as it had something to do: catching up with reports, a sweep with 75 surveys, or all woken sites. The requests' datagrams got 50 ms in each round, and so 13 to 28% of the lane.
Long rounds also stopped the planning, since a site plans only within 250 ms of hearing a controller.

**What was chosen.** An answer is far cheaper than a decision, and it quietens its viewer for half a second. So overdue datagrams take their share between the other work's steps. Their own turn still ends after 50 ms, for a cut's sake.
A datagram that has waited 1.2 s is given up, but only where reports have their own socket. A report is not repeated, and only the kernel's drops are counted.

**A wrong guess.** We expected giving up old datagrams to be the cure, as it is in `DatagramBacklogTest`. On real processes it only chose who got no answer.

**What is left.** With 0.18 cores that lane has under half of what its calm needs. Reading its sockets then took over half of its time, and no order of work can help. A few critical requests were still refused for overload, 11 with 0.39 cores, and we did not trace them.
With a whole core and both compilers, 125,000 viewers at 150 sites worked such a burst off in 8 s, and nobody was refused. That run's crowd lagged 1.1 s, so it is no verdict.
On a machine with six cores for it, the tester's script of that burst gave a verdict in one run of three, since its crowd lagged in the others, and in all three before the change. No request of the burst waited over 1.4 s for a first answer, and none was refused for overload. The script still failed, for 1,758 joins of the first audience that had waited over 2 s.

## The comparison

`compare` with seed 101 gave the same figures before and after all of these changes for `three-screens` and `dip`, at three sites. `half-need` took 400 Mbit/s in both, with 65.7 and 65.8% at goal, and 24.3 and 23.5 moves an hour. The mend of [a blocked ride](bugs/a-ride-that-a-mate-blocked.md) came later.
