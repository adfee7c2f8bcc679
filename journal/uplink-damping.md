# Damping the uplink

Goals: a dip costs a viewer one move down and at most two up; ten minutes of flapping cost at most eight. Figures are from
`tiercast compare scenarios/quality/NAME.yaml --sites 4`, and from `UplinkDampingTest`.

## Hold-downs

| Rule | Most moves of a viewer in `flapping.yaml` |
|---|---|
| Holds of 2, 25, 60 and 120 s, forgiven 3 minutes after the last cut *that moved someone* (4d9568d) | 18 |
| The same, but any dip of a held-down site delays forgiveness | 6 |
| Holds of 2, 30 and 120 s, and shallower dips are followed only if they leave 1.5 times as much (db255d3, kept) | 6 |

The first rule defeated itself: a site held low is not moved by further dips, so it looked calm and was forgiven. The second
passes when every dip has the same depth. With depths drawn from 30% to 45% of need it failed 3 of 3 seeds: it followed each
shallower dip up and the next deep one down. The third passes both.

The third rule is gone again, since it [broke the promise of a raise](bugs/swinging-link-keeps-viewers-low.md).

The price is plain: in `flapping.yaml` the site stays low throughout, 21 points of at-goal share below an optimum that follows
every flap, and it takes 36 s to come back when the flapping ends.

## A link that flaps to 0

The planner never damps the way back from the slate, since nobody may stay parked while the lowest tiers fit. A link that read 0 and full in turn, 0.1 s each for 20 s, therefore made 40,137 moves of 200 viewers in an earlier trial.
The agent now damps the *reading* (`SteadyCapacity`): once a rise has been cut short, the next counts only after it has lasted 1.5 to 2 s. The same run on real processes made 590 moves, and broke no promise.

| Option | Verdict |
|---|---|
| Hold the slate in the planner | Not built. Viewers would be parked under a budget that fits them, and every flap would still cost two records. |
| Damp in the link monitor | Not built. Other monitors can write to the forwarder too, and none knows whether a dip was fitted. |
| Hold every rise after a fitted dip | 992 moves in the earlier trial. It would add 2 s to the planner's holds on links that park nobody. |
| **Hold a rise only while viewers are parked and the site fits the dip** | Kept. Holding a dip that was never fitted would lower viewers for a cut that has ended. |

The price is that the viewers of such a link see the slate throughout, in place of a tenth of a second of picture at a time.

## Spreading a recovery

A slow ramp would move a viewer once per tier. So each viewer goes straight to its final tier, and the spreading is across sites
(0 to 4 s) and in two waves by priority. Going priority by priority in four waves could cost four moves up.

At first the lower priorities rode up in the groups that the first wave opened, and moved again in the second: up to three moves
up, and for a lossy viewer a second move down. They now stay put, unless `max_groups` leaves no room for their old groups; that
channel then goes to its final plan at once. The last second move down came from a tie: a viewer whose group closed went to the
lowest group at goal. It now prefers one that is no step down.

## A lasting shortage

`half-need.yaml`, per viewer-hour. At-goal shares differed by under a point.

| Rule | Moves | Reversals |
|---|---|---|
| A newcomer takes all that is free | 21.4 | 4.6 |
| Takes all that is free; reviews keep back 3% in place of 1% | 21.3 | 4.6 |
| Takes all that is free; free rides wait for a review | 21.5 | 4.5 |
| A newcomer takes only steps worth half the going price | 18.4 | 3.0 |
| Only steps worth the going price (kept) | 17.1 | 2.4 |
| Half the price, keeping back 3% | 16.0 | 2.3 |

I guessed that free riders going up and down were the cause, and then that the reserve was too small. Both were wrong:
newcomers ate any reserve, and the next one took it back. Making free rides wait also broke `priority` in `LivePromisesTest`. A 3%
reserve helps once newcomers are priced, but the design allows only 1%. These trial variants were not committed.

Most of what remains is required: a premium viewer's channel change must lower someone, and what it frees must be offered again.

## A viewer that missed the recovery

An hour of random faults (`9430643`) flagged `priority` twice, in one record. Two standard viewers stayed at 2,500 kbit/s for five
seconds after their site's budget had come back, while a basic viewer on another channel was raised. Their channel seems to have had no
group to spare at the recovery, since a dip in the last mile had filled its lower tiers. Once it had one, nobody looked: routine
planning considers only the viewers that changed, and the next review could be 5 s away. A test of that sequence failed, and passes now
that routine planning looks over a changed channel while the site still has viewers lowered for budget. The history does not show the
planner's view, so that this was the cause in that run is an inference. A single `priority` violation in an overloaded run at `c8ef6e7`
was never diagnosed, because its history was deleted.

## Two more ways to raise the wrong viewer

[The independent check](independent-check.md) found both, with budgets that change every few seconds. 40,000 simulated seeds had shown neither.

- **Two waves due at once.** When one recovery's late wave and the next one's early wave fell due together, the early one ran second and put
  the rest off for 3 s. Meanwhile routine work raised basic viewers past standard ones. The late wave now runs last (`70bff21`).
- **What a fit leaves over.** A channel lowered for a premium viewer could move to a cheaper set of tiers that opened a better group for a
  basic one, while a standard viewer elsewhere waited for that uplink.

The second took four tries. An independent review fuzzed 200,000 sites of 3 to 10 viewers, where one viewer's move is not hidden by the crowd:
2.2 million records of cuts, rises and channel changes.

| Rule | Records that pass over a higher priority | That lower someone needlessly |
|---|---|---|
| None | 1,084 cuts, and some others | 0 |
| A fit takes no set that improves a later priority's summed shortfall (`af7d87a`) | 221 cuts, and 20 others | 0 |
| Offer that uplink to the earlier priorities, as a review would | 1,605 | 0 |
| Close the groups that only raise lower priorities, viewer by viewer | 3 | 92 |
| The same, then make amends again with those tiers off the menu (kept) | 3 | 0 |

A sum hides a rise behind another viewer's fall. Offering failed because a review keeps everything for the first priority that is short, even
when its next step does not fit, so the one in between still got nothing. Closing alone freed uplink that someone just lowered had a right to.
The examples that we read of the last three are between two waves, where the budget covers everyone: a channel goes to its final plan at
once, as described above, and the others follow within 3 s.
