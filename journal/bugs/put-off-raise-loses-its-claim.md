# A screen whose raise was put off lost its claim

**Found by** a model, in real runs of 40 uneven sites with three screens on each line and a third of the links short. Nothing failed. A premium screen stayed low while its room went to lower priorities' trials and requests.

**Cause.** A draft is made without lines, and made again under caps if it overfills one. To put a raise off, `LineLimits` lowered the screen's ceiling to the tier that it held, until the next survey. Its goal fell with its ceiling, so for half a second it had no claim, and its timer at a restless site began again. Three paths led there.

1. A request was blocked by the screen's claim, so the draft raised the screen, and its mate had to give way. The second draft had then moved someone, and such a draft takes no request. So it never came to the raise, found that the mate had been lowered in vain, and capped both. This happened every time.
2. A request carried its line's limit even if all the screens were paced. That limit is 0, so for half a second it allowed no trial and no ride, where the survey would have allowed any.
3. A mate that had been moved since the survey, as for the budget, could not be made to give way. This one is by reading, and has no test of its own.

**Fix.** A raise that is put off bars the tiers above the screen's, and leaves its wish and its claim alone, as a barred rise does. The second draft makes the raise. A paced line gives a request no limit. A due outlasts a move on the same channel.
A claim now makes a site scarce only while its budget binds. Otherwise two screens that wait for their lines would have had an ample site take one request to a record.

**Why the simulation missed it.** Its lines mix has 6 to 30 viewers at a site, and faults. The checker is sure of a screen's share only if no mate has asked lately and its reports are on time, and a high priority must be short of uplink too.

| Simulated, without faults | Seeds that fail before | After |
|---|---|---|
| The real scenario, cut down to three sites | 1 of the last 3 of 12; the others' output was not kept | Not played |
| Two sites of 400, with 30% premium | 4 of 40 | 0 of 200 |
| The new `homes` mix | 4 of 40 | 0 of 200 |

**Tests.** Two cases of `LineLimitsTest`, one of `CrowdedLineTest`, and the third seed of the mix in `SimulationTest` fail without the fix. The checker is unchanged.

**Cost.** A lower priority's request can now be refused for a claim that its line puts off for that half second.
