# The last wrong answers

## The problem

After the mend and the planner had been redesigned, about one fresh seed in 2,000 still failed, and no two in the same way. We ran campaigns without a pause while the speed work landed, and traced every finding.
Each fix has a scripted test. A seed replays only at the commit that found it, so none is named here.

## The product's

| Finding | Cause | Fix |
|---|---|---|
| A saved fallback was lost with the disk, though the standby was well | The standby had just been granted the site. It ignored news of installs until the table that it had asked for came, and that waited behind a slow sync | It follows them meanwhile |
| The same, with an owner that was well | The forwarder saved the fallback, restarted before confirming it, and lost its disk 250 ms later | The owner puts it back with the table, if the lease still holds |
| A lost table went unmended for 7 s, with 100 questions | An old disk had a fallback, whose reading the leader rightly ignored. It also ignores digests' readings under a fallback, so no answer fitted the link | The question carries the present reading too |
| A real cut earned the hold of 30 s | An ended cut that moved nobody was not asked about | A cut that starts a hold is gated like one that moves viewers |
| Kept room lapsed 1.2 s early after a takeover | The holds' clock was tied to the new agent's by a claim that had waited on a link | The leader corrects the tie as better messages come |
| Kept room lasted 7 s too long | The leader's wall clock, which carries holds over a change of agent, was slow | Records bear the others' time if two disagree with it |
| A basic viewer's channel change took a waiting viewer's room | It kept the tier that it was given before a fallback, which had closed that group | It starts from the leader's plan for the cut |
| A basic viewer waited beside free room | Beside a higher priority's claim, a raise was charged its new group and not credited with the one that it emptied | It is charged the difference. Judging the draft afterwards makes that safe |
| A mend lowered a viewer after a takeover beside a dead forwarder | A regrouping that was planned 1.2 s after the forwarder's death counted as possibly installed | The standby says when it lost the forwarder |
| A mend lowered an undelivered join | Many answers had pushed its request out of the history, and the oldest move left was a dip | It gets the higher of that move and the last |
| A raise was late after a viewer had slept | One call for a Hello was lost, and the next came 16 s later | The gap grows only with Hellos that arrive |
| A request stayed `PENDING` for good after a takeover | Its viewer's clock had been ahead, so its id was below that of the last admission, and it passed for a replay | The new agent has it made anew. A replayed one's viewer ignores that |
| On a shared line, a screen was lowered while a lower priority kept its tier | Screens in one group take their steps together, and the lower one kept what it had reached when the higher one went on alone | It starts again in its own turn |
| An ended cut lowered a viewer whose tier had been withdrawn meanwhile | The mend then fell back on the ledger's tier, which was the cut's | It starts from the best tier that is left below its own |
| `max_groups` lowered viewers who could have moved up | A stalled link kept digests from the leader, which then planned unmeasured | [Digests go round by the followers](priority-under-load-and-loss.md#the-detour) |

## Choices

| Choice | Other option | Why |
|---|---|---|
| Gate a cut that starts a hold | Count a recovery only after a cut that moved someone (on paper) | Such a cut would still restart a hold that is running. The gate costs a round trip only at a site where someone waits for uplink. |
| Correct the tie afterwards | Tie only after a round trip to the new agent (on paper) | That message can be late too. |
| A leader's clock is ahead only if it has been so for 2 s | Believe the others at once | Built first. Their readings arrive late after a partition, and one of 10,000 `fallback` seeds dated records 4 s back. |
| Put an unconfirmed fallback back under the lease | Always put it back | Built first (`8fb1270f`). One of 4,000 `fallback` seeds then had a site fall back 851 ms after it was cut off, for a cut that had lasted 7 ms. |
| | Never put it back, as before | If it was delivered, its viewers rise unmeasured and its number is used twice. The agent cannot tell the two cases apart. |

## Wrong guesses

- Requests that were refused just behind a mend, after a restore and the loss of a whole site, looked like a fault of the mend. The cause was a clock that had been set back on another machine.
- The outside check's finding that a mend had raised two basic viewers looked like the planner's. They had never left that tier. [Taking back the checks' excuses](taking-back-excuses.md) has this and the other false alarms.

## What is left

A site that has lost its forwarder and the owner cannot know whether it installed a lowering that was on its way at that moment. `fresh` then forbids the higher tier, which `priority` demands, and the mend obeys `fresh`.
The viewer rises again once it is measured. The checker excuses this only when it sees that the table was lost, so an old disk that happens to be up to date gives a finding. We saw that in one `fallback` seed.
