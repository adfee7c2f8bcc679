# Dividing a line among its screens

Three screens that each reported a 25 Mbit/s line were given 29.8, and all then lost packets.

| Option | Verdict |
|---|---|
| A second constraint in the planner | Not built. Lines cut across channels, so a site would no longer be one knapsack. |
| An equal part for each screen | Not built. It ignores priority, and counts a shared group several times. |
| What higher priorities hold, taken off the line | Not built. Two equals can be raised into the same room, and the first to come keeps all. |
| The offline optimum with the line as its budget | Not built. It would put a phone in a TV's group, which the site's planner need not do. |
| Steps by priority and worst picture, in the agent | Kept. The planner, the ledger and the digest are unchanged. |

Shares become ceilings, whose sum fits the line, so the planner may choose any tier under them. What is held needs only the best report, and
a raise needs the usual headroom; that gap is all the damping there is. A newcomer gets only what is left, since
its rightful share would overflow the line until the next digest had lowered the others. It pays with one more move.

Two things would have lowered the highest priority with the rest. Every screen reports loss on an overfull line, so loss is not counted while the
line's load exceeds the reported rate. And paced screens all see an overflow; when they do, what they received together is taken as the line's rate.

## Checked

The checker takes from a screen's reports what its mates may hold or claim. **Wrong guess:** that all the rest was then the screen's due. Two of the first 300
seeds of `simulate --mix lines` failed, where a viewer could have ridden a dearer open group. The agent splits what is left after goals equally, because any
of the screens might ride, and the checker now knows that.
Two of a further 1,000 found a fault in the agent. After a takeover, two reports put a line at half its rate, and one screen's raise pushed another off a tier
that had room. Without a full window, raises now take only free room. Of seeds 1001 to 3500 one then failed, where a fallback parked a viewer.
The checker does not yet report a line that is left overfull; `SharedLineTest` covers that.

## Limits

A screen that the budget keeps low still claims its goal's share, so a mate may be lowered for nothing. Dropping the claim would flap: with a lower ceiling the screen counts as
at goal, and claims again. Screens that are all on weak Wi-Fi are taken to share that rate.

[A later design](lines-as-a-constraint.md) ends the first of these limits, and has the checker report raises that overfill a line.
