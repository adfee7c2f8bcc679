# The link filter in detail

Each move is a visible switch, so Tiercast moves a viewer only when that is likely to help. The site agent runs a filter
for each viewer (`core.link`), which turns its reports into a *link state*: the highest tier that it may have (the
*ceiling*), and its loss. The [planner](../../docs/planner.md) chooses among the tiers up to the ceiling, and damps changes of budget
itself. [comparison.md](../../docs/comparison.md) has the measured results.

The filter keeps the newest four reports, none older than 3.9 s, which leaves 1.1 s of the 5 s rule for the decision to
reach the site. Beyond that it remembers only moves, and the length of a silence. Late, repeated and future reports are dropped, as are those with no rate.

## The rules, in the order that they run

1. **No fresh report: no state.** The viewer is not moved up, nor down for its link. The budget and `max_groups` may lower it like anyone else.
   After 15 s without a state that shows its goal, the state is `LAPSED`, which ends its claim. Time in which the site is cut off does not count.
2. **One or two reports** never lower a viewer for its link, and raise it only with twice the tier's rate. For a viewer that always
   reports 1.4 s or more apart, such as a player that reports once a segment, one report counts as a full window.
   A lone report may be inflated, so it raises only such a viewer, and by one tier.
3. **Down when every report is below the tier**, to the highest tier under the best of them. That takes 3 to 4 s, in one move.
   The newest two reports of capacity are enough if they are within 100 kbit/s of each other, and no outage.
4. **Outages are sat out.** When the reports are erratic and reach below the lowest tier, no tier would help, and most
   such outages end within three seconds. Rule 3 then applies in only one second out of 20, so a lasting outage is followed within 24 s.
5. **Loss counts when every report shows it**, at the lowest value shown, rounded to a factor of two and divided by the
   burst length. Loss from a tier not fitting the link is left out, and so is loss from upstream (below). The planner
   then picks the tier that scores best. Loss of about 0.4% or more within 15 s of a move up takes the viewer back one tier.
6. **Up when every report shows headroom**: 1.15 times the tier's rate on a steady link, rising to 1.32 on one that swings.
7. **Hold-downs** then limit the ceiling, but never to below the present tier. A ceiling at the present tier also states the
   room above it (5%, 10%, 20%, 40% or 80%), so that a new ladder with slightly higher rates lowers nobody who has that room.

A join or channel change has to be placed anyway, so it gets the best guess: one report is enough, the headroom is 1.15,
and reports under a quarter of the window's best are overlooked. A best that is over eight times every other is not
believed, unless the others are too low for the viewer's tier.

## Hold-downs

| After | The viewer | For |
|---|---|---|
| Any move down for its link | is not moved up | 12 s |
| A move down within 15 s of a move up (a failed try) | stays below the tier that failed | 24 s, doubling with each failed try up to 13 minutes |
| A move down for loss | is not moved up while any report shows loss | 200 s, doubling up to 27 minutes |

A try that lasts ends the doubling. A move down for any other cause, such as budget, `max_groups` or a channel change, is
no failed try: the tier given up is not held down. After a budget move it needs only the headroom of 1.15, so recovery takes one move. A
channel change is placed by the link's rate alone, below any that has just failed, and leaves a hold for loss behind.
Hold-downs live in the agent: they outlast a controller's failover, and pass to its [standby](../../docs/standby.md).

## Viewers that cannot measure their link

A paced stream shows no spare capacity. A viewer that reports only the rate that it receives is given its goal at once, as
a trial. If it then receives less than the tier with 2% loss or more, rule 3 moves it to what it
received. For five minutes after the hold-down it tries one tier at a time, 12 s apart; failed tries back off as above.
A low rate without loss is a quiet scene, and a rate of 0 a stream that has stopped; neither moves anybody.

## Loss from upstream

Loss moves nobody when its cause is likely to be upstream:

- The site's load is above its link reading or its newest budget, or the site is cut off and cannot know its budget. Loss
  counts again once two reports from outside that time show it.
- At least three viewers, and three in four, of a channel or of a whole site report loss together.

## Limits

- Upstream loss that no reading or budget explains, and that too few viewers share, lowers them as their own would.
- Lasting upstream loss is never answered by a lower tier, even when that would score better.
- A paced viewer that loses more than a quarter of its stream upstream looks like one on a narrow link, and is lowered.
- The constants are not settings.
