# Known faults of the planner that were weighed and left

All are from the project's own records. The `record` tester, a model, showed the first on real processes. Three others turned out to be [what the requirements ask for](../forced-choices.md).

**A screen that the budget keeps low keeps its share of its line** (`low-screen-keeps-its-share.py`). The agent could lend that share to the other screens. But the low screen's ceiling must stay high, or it would lose its claim,
and the planner does not know of lines. So each recovery would overfill the line until the next survey, which starves the higher priority and starts a hold-down for the lower. A right fix needs the planner to know lines.
A second look, with no code written, weighed the other way round: lend the share, and lower the low screen's ceiling until the agent sees room in its copy of the ledger. The line then never overfills.
But the screen has no claim until the next survey, so a lower priority's request can take room that has just come free, which breaks `priority`. The agent would also be a second judge of who could be raised, and each return of the share would start the mate's hold-down. That is worse than a line left partly unused.
It ended when [the planner got lines as a constraint](../lines-as-a-constraint.md).

**A silent viewer's claim outlasts its 15 s** by up to 5 s after a takeover, and by 15 s after a lone agent's restart, since the count lives in the agent's memory. `LapsedClaimsTest.aClaimLapsesAsSoonWithATakeoverAsWithout` and `aRestartedAgentGoesOnFromItsCount` are expected to fail. No fix was tried.

**A refused change of channel that added no uplink** (the independent check's seed 5111846) is still untraced. That run's record was not kept. `AdmissionTest.aChangeIntoAnOpenGroupIsNeverRefused` looked for it among random cuts and requests of all priorities, with fast links and one kind of device, and passes.

Kept room after an agent's sleep, and reversals under surfing, have been fixed since: see [the first](holds-stand-still.md) and [the second](surfing-reversals.md).

## How the refused change ended

The earlier search had only fast links. With weak ones, 48 of 55,200 random refusals broke the independent check's rule, and those that we read were alike. A viewer has the lowest tier to itself, beside a higher priority's group, and asks for a channel where it needs the lowest tier too.
The load would stay as it is. But a still higher priority waits for room, and its room is reckoned with both of the others fallen into one group. After the change they would need two. So the refusal is right, and the check was wrong to look only at the next priority up.

The check now asks for each higher priority whether the change takes uplink, and counts only the claims that this touches. `FreeChangeTest` has the case, and holds the planner to the same rule; 2,000 of its seeds passed.
The check's first form added those claims to the cost with every group above the asker kept, which excused a refusal at 4,000 kbit/s where 3,700 would do. It now reckons both at one priority.
The first run's record is lost, so this is its likely cause and not a proven one. Its seed passed when we played it again, but a seed does not repeat that tool's timing.

In 1,000 simulated `tight` seeds from 5111846, no refusal was wrong, though the lab's checker is laxer on this point. Seed 5112160 had another finding. Its owner and its forwarder, with an old disk, were killed 38 ms after a raise, and the viewer was then lowered again as `HOLD_DOWN`.
That looks like a mend that could not know that the raise had been installed. [It was one](mend-takes-back-a-last-raise.md).
