# A viewer was lowered past an open group, for want of a survey

**Found by** four of six runs of `short-evening` at 2 million viewers, with 2 to 43 findings of `priority` each and no fault. Commits took seconds, and site machines were starved. The same runs refused 2 to 22 requests as `OVERLOAD`.
Those histories were not kept. In the one that was read, the viewer had changed channel 1.5 s before, and had missed no report. So the causes below come from the code and the simulator, and **none is proven to be the one at full size.**

A viewer whose group must close is owed a higher one that is open anyway, if its link carries that. The planner knew that only from the last survey. [Two](one-lost-report-behind-a-slow-path.md) [earlier](lowered-beside-an-open-group-after-an-outage.md) mends had each closed one way in which a survey falls short.

## Finding the others

We logged every such lowering whose viewer's last reports showed room, with all that the agent knew. The simulator took cores and disks away without telling the checker. Nine calm seeds had 12 lines, all for good reasons: hold-downs and missing reports. Nine starved ones had 56.

| Cause | How it was found |
|---|---|
| A survey leaves out a viewer with a request under way. The state that came with its request expires within a second or two, so behind a slow log the viewer is unmeasured until the survey after its answer. | Most of the log's lines that had no hold-down |
| After an expired record, surveys leave out the oldest 1.4 s of reports for 20 s. One missing report, or a late sender, then leaves none. | The log |
| A lowering for the budget had no deadline, as it "stays right however late it arrives". It does not, if the viewer could ride by then. | Reading |
| A request's report counted as of unknown age if its true date was over 1 s earlier, and that barred any raise for 3 s. A lane that is behind lets dates grow just that loose, and there requests overtake reports. | Reading. It alone fits the history that was read, in which the commit must have been quick. |
| The guard for very slow logs refused a request at once, on the leader's last figure for a commit, if a viewer of any link would be passed. | 6 of 30 starved seeds had refusals for `OVERLOAD` |

## The mend

At a site whose records are stored slowly, or whose reports are late, a survey's word alone no longer lowers anyone past an open group (`OwedRides`). The third step holds at every site.

1. The agent takes a second look at that viewer's reports. If they show room, it plans again with that state.
2. If they show room but are too old or too few, and the viewer has not fallen silent, the site waits for the next, for 3 s at most.
3. Otherwise the record gets a measurement's deadline.

The old guard is left for a log that takes over 1.85 s, and refuses only after the same wait. We first kept it only for one that outlasts every report, and `OverloadedControllersTest` then had a finding in both of its seeds. A request's report keeps its true date while that is at most 2 s earlier.

We thought of judging all moves again at delivery, by the newest reports. That would replace dating surveys ahead, and no record would expire for its age. But it changes what `fresh` rests on, and it would not help while reports are unread.
We also thought of surveying viewers during their requests. They would then be raised on the channel that they are leaving.

**Cost.** Each second plan reads the whole site, and is a review. A wait holds up the site's other requests.
We first did both at every site, and for every kind of viewer, without timing it. On a quiet machine the p99 of `homes.yaml` then rose from 38 to 53 ms to 46, 370 and 1,979, and that of a burst at a site of 50,000 from about 90 to 199 to 801. By reading, a screen on a shared line could be doubted but never measured again, so it held its site for the whole 3 s. Such screens and paced viewers then got no second look, [until it was seen to matter](screens-lowered-on-too-few-reports.md).

**Tests.** Six cases of `OwedRidesTest` were seen to fail with their part of the mend taken out. The simulation's new mix `starved` had refusals in 6 of 30 seeds of an early form, and then none.
It has never made the checker report such a lowering, in about 200 seeds of the old code. The checker judges a ride only for a viewer that is below its minimum score, and whose request was settled 2 s before.

## The same for a claim

The next run at 2 million had no such lowering. It had 8 findings of another kind, for two viewers on a machine that lost half its time. Each had been lowered for its link, and its hold-down ended while stores took seconds.
A held-down viewer is at its goal, so it had no claim to keep, and surveys that are dated so far ahead never showed its goal again. Lower priorities took its room for 10 s. That is our reading of the history, which does not show the surveys.

A survey now says if the reports that it must leave out show room for more, and the planner then gives that viewer the claim of a silent one. `SlowLogClaimsTest` failed until both halves were in place. Screens on shared lines and paced viewers get no such claim.

**Left.** While stores take over about 3 s, raises come too late for the hold plus 2 s, whatever the site does. At 5 million viewers, each of the 2,190 findings that were kept was such a wait, at a site whose shard or agent stood still.

**The mend had a bug,** which 10 of 10,000 fresh seeds found (41000338 is one). If such a viewer changed channel in the very record that made its site tight, the planner looked up the claim of a seat that had no slot in the ledger, and the site started afresh.
A request marks its own seat, so that one is now passed by. `ClaimsTest` has the case.

## A budget that cut nothing let a lowering through

One case of `OverloadedControllersTest` had passed only by its seed. A record that has a budget skipped all of the above, since a cut must not wait. So any new revision, even a withdrawal, carried along the joins and raises that were waiting, and with them the lowering.
A budget that the table already fits is now planned alone. A real cut behind a slow log can still lower a viewer past an open group. Only that seed showed the mend; the case in `OwedRidesTest` passes without it.

## A new owner passed for a slow one

In `AgentFailoverTest`, with an agent killed in a cut, the longest request took over a second in 3 seeds of 12. A new owner has no reports, which counted as reports that wait to be read. So for its first 2 s, all requests waited for the second report of any viewer that a join would pass.
That protected little, since a viewer with no report at all was not waited for. A lack of reports now counts from the opening, and the longest request of those 12 seeds takes 0.54 s.
