# Known faults of the planner that were weighed and left

All but the fuzzer's seed are from the project's own records. The `record` tester, a model, showed the first two on real processes.

**A basic join lowers a silent critical viewer** (`k20-join-lowers-the-unmeasured.py`). With `max_groups` 2, two silent viewers hold 1,800 and 6,000 kbit/s, and the newcomer's link carries only 600. There are four ways out, and each breaks something:

- Moving the lower viewer up breaks `fresh`.
- Refusing the join is allowed only while the budget binds.
- Admitting it to 1,800 gives it a stream that its link cannot carry, for as long as the others are silent. The script would pass, and nobody would be better served.
- Lowering one of the two is what happens. It is also what happens to measured viewers that cannot move up.

The fix is a change of the rule, so that `max_groups` may refuse a lower priority at any budget. The checker has to change with it.

**A screen that the budget keeps low keeps its share of its line** (`k22-low-screen-keeps-its-share.py`). The agent could lend that share to the other screens. But the low screen's ceiling must stay high, or it would lose its claim,
and the planner does not know of lines. So each recovery would overfill the line until the next survey, which starves the higher priority and starts a hold-down for the lower. A right fix needs the planner to know lines.

**Kept room outlasts its 10 s when the agent's clock has stood still.** The leader could move the holds' clock on whenever its estimate of site time steps back. A delay that sets in looks the same, though, and kept room would then end early when that delay ends.

**A fuzzer's seed is untraced.** In `wobble` seed -1548 a basic join seems to take the room that was kept for a refused premium request, after another basic viewer has opened that request's channel on a dearer tier. The oracle may be the one that is wrong.

**Surfing at a fifth of the need** gives 44 reversals an hour in `compare`, where 36 are allowed, so the lab's lag was not the cause. It is the same before and after this round's fixes (43.7 and 44.3, seed 101).
The restless waits of 7 and 10 s are already near what `priority` allows. We tried nothing.
