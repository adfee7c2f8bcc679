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
