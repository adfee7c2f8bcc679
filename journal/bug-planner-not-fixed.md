# Known faults of the planner that were weighed and left

All are from the project's own records. The `record` tester, a model, showed the first on real processes. Three others turned out to be [what the requirements ask for](forced-choices.md).

**A screen that the budget keeps low keeps its share of its line** (`k22-low-screen-keeps-its-share.py`). The agent could lend that share to the other screens. But the low screen's ceiling must stay high, or it would lose its claim,
and the planner does not know of lines. So each recovery would overfill the line until the next survey, which starves the higher priority and starts a hold-down for the lower. A right fix needs the planner to know lines.

**Kept room outlasts its 10 s when the agent's clock has stood still.** The leader could move the holds' clock on whenever its estimate of site time steps back. A delay that sets in looks the same, though, and kept room would then end early when that delay ends.

**Surfing at a fifth of the need** gives 44 reversals an hour in `compare`, where 36 are allowed, so the lab's lag was not the cause. It is the same before and after this round's fixes (43.7 and 44.3, seed 101).
The restless waits of 7 and 10 s are already near what `priority` allows. We tried nothing.
