# Known faults of the planner that were weighed and left

All are from the project's own records. The `record` tester, a model, showed the first on real processes. Three others turned out to be [what the requirements ask for](../forced-choices.md).

**A screen that the budget keeps low keeps its share of its line** (`low-screen-keeps-its-share.py`). The agent could lend that share to the other screens. But the low screen's ceiling must stay high, or it would lose its claim,
and the planner does not know of lines. So each recovery would overfill the line until the next survey, which starves the higher priority and starts a hold-down for the lower. A right fix needs the planner to know lines.
A second look, with no code written, weighed the other way round: lend the share, and lower the low screen's ceiling until the agent sees room in its copy of the ledger. The line then never overfills.
But the screen has no claim until the next survey, so a lower priority's request can take room that has just come free, which breaks `priority`. The agent would also be a second judge of who could be raised, and each return of the share would start the mate's hold-down. That is worse than a line left partly unused.

**A silent viewer's claim outlasts its 15 s** by up to 5 s after a takeover, and by 15 s after a lone agent's restart, since the count lives in the agent's memory. `LapsedClaimsTest.aClaimLapsesAsSoonWithATakeoverAsWithout` and `aRestartedAgentGoesOnFromItsCount` are expected to fail. No fix was tried.

**A refused change of channel that added no uplink** (K18, the independent check's seed 5111846) is still untraced. That run's record was not kept. `AdmissionTest.aChangeIntoAnOpenGroupIsNeverRefused` looked for it among random cuts and requests of all priorities, with fast links and one kind of device, and passes.

Kept room after an agent's sleep, and reversals under surfing, have been fixed since: see [the first](holds-stand-still.md) and [the second](surfing-reversals.md).
