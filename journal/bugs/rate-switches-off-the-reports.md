# A rate on a home's own port switched off the sharing by reports

**Found by** the `planner` tester, a model (`rate-switches-off-the-reports.py`). Two TVs reported 14 Mbit/s behind a rate of 20. The basic join took the line to 20, and the critical TV was lowered for loss, raised into the same overflow, and lowered again.

**Cause.** Screens that name a port with a rate were always taken for different homes.

**No fix can avoid the first overflow.** The manual of 0.6.0 lets whole homes name their PON port. Two such homes on lines of 14, and one home with two TVs, send the same tickets and reports until the load passes 14. The right loads are 20 and 14. So the tester's script, which allows no overflow at all, still fails.

**A fix that was undone** (`1f2aa2fc` has it). After that moment they differ, and `JointOverflow` notices. Every screen loses packets of its own, and what arrives is about their best report. The screens are marked, and share that rate by priority from then on, requests too. One report each is enough, so the critical TV is not lowered for loss first.

| Other option | Why not |
|---|---|
| Always apply both limits | A thousand homes would share the best one's line. |
| Remember nothing, and let hold-downs space the tries | Each try costs the higher priority its picture. |
| Keep the mark while any screen has it | One coincidence between two homes would bind a whole port. So a new screen ends it, at the price of another short overflow. A new agent learns it again too. |

**Why it went.** It [tied separate homes together for good](one-lossy-second-ties-two-homes.md), which is worse: the manual tells operators to rate a PON, and gives a home's own port a way round. **So this bug is open.**

**Test.** `LinePriorityTest.aRateOnAHomesOwnPortLeavesItsReportsInForce` is expected to fail.
