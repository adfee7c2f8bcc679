# Reports that were never read

## The problem

Under overload the checker reported tens of thousands of late raises. It took every report to have arrived, while the kernel was dropping
most of them at the agents' sockets. The first guess had been the agent's own thinning, which was 0.3%. A dropped report is no measurement, but
a checker that asks the product which ones were dropped can be talked out of anything.

## Options

| Option | Verdict |
|---|---|
| The agent's own counters | The product's word. Not built. |
| Excuse a site for any second in which its socket dropped something | One drop would excuse 40,000 viewers. Not built. |
| Mark each viewer's trail in the lab | The counter is read after the report was sent, and a stalled lab writes nothing at all, so the bounds would come too late. Not built. |
| Record spans of due times, and each viewer's phase | Kept. |

A thread reads `/proc/net/udp` every 100 ms. If a socket's count has risen, the lane writes the span of reports that it sent between the two
readings. It writes the same when it is itself over 500 ms late. The checker collects the spans in its first pass, and counts as missed only
those of a viewer's reports that fell due inside one. It takes two of three to make a viewer unmeasured.

## Results

80,000 viewers with cuts and faults, the whole cluster on two cores of a machine that was at about twice its cores' load. One run each.

| Build | Reports dropped | Cold start | Findings |
|---|---|---|---|
| With the spans, at `c07bce6` | 66% | 102 s | 31 of `priority`; the five shown are late raises |
| At `cd98404`, with the new planner and the faster recall of doubted viewers | 71% | 35 s | 2 of `priority` |

The two are not explained. One is a raise 0.7 s late, the other a lowering for `max_groups`. A report that waits in a full socket until it is
too old is not dropped, and is still held against the product. Where agents are on other machines than their viewers, nothing is excused.

## An agent on another machine

That last gap made 13 findings of `priority` in a run of `short-evening` at 2 million viewers. All were at one machine's sites, 5 to 8 s after the cut of every link. Viewers with ample links were lowered past an open group, by records that had no ceiling for them.

Their own agent had taken over 15 s to start, so the standby on the next machine had owned those 50 sites from the beginning, with one lane, beside that machine's own 50. **That machine's kernel dropped 267,548 datagrams in those seven seconds,** against 33,000 reports a second for each agent.
The viewers' machine dropped none, and the lab read only that one. Any takeover blinded it in the same way.

Each share of the audience now sends its kernel's counts to the others, through the runner, with its machine's addresses. The checker is unchanged, and such drops also count towards the 2% that fail a run. The history has no port for those drops, so that they were this agent's rests on their times.

We did not make the product wait for such viewers. A lane can tell that it is behind, but not whose reports are lost, and a wait of 3 s holds all of a site's requests, at a lane that is already overloaded.
