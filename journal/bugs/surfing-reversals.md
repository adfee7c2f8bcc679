# Surfing in a deep shortage reversed viewers too often

**Found by** the project's own runs. At a fifth of the need, with a change of channel every 10 s, viewers made about 44 reversals an hour, where 36 are allowed.

**A wrong guess.** Both meters also counted a move that was opposite to one on the viewer's last channel, though the requirement says "on the same channel". With that put right, 20 sites gave 35.8 and the bug seemed gone. But the first 8 of them gave 42.3.

**Cause.** Counted by their reasons, 60% were a lowering for a higher priority's newcomer next to a ride up in a regrouping. Each newcomer filled the site to its last 1%, so nearly every next one had to move others.

**Fix.** At a restless site, a newcomer's offer leaves 2% more. Whoever stays passed over is still raised on time, by the timers that such a site has.

`compare`, 8 sites of 667 viewers, seed 101, for each viewer-hour:

| Rule | Moves | Reversals | At goal | Refusals |
|---|---|---|---|---|
| Before | 169 | 42.3 | 41.1% | 9,807 |
| A newcomer's offer counts on no rides | 162 | 39.4 | 40.5% | |
| Twice the going price | 162 | 38.9 | 41.8% | |
| 1% more is left | 151 | 33.0 | 42.5% | |
| 2% more (kept) | 135 | 25.8 | 42.8% | 9,764 |
| 3% more | 130 | 23.1 | 43.3% | 9,776 |

**Tests.** `ComparisonTest.surfingAtAFifthOfNeedCostsAtMostOneReversalForTenChannelChanges` plays those sites. `ReversalsTest` has the meters' one definition.

**Cost.** A newcomer at a restless site may start lower, and wait 7 or 10 s for its tier. The figures for reversals are not comparable with those of 0.4.0.
