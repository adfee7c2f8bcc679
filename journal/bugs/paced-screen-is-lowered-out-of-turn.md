# When a mixed line shrank, the paced critical screen was lowered first

**Found by** the `planner` tester, a model (`paced-critical-is-lowered-before-basic.py`). It fell after 1.6 s, while the basic TV kept its tier.

**Cause.** A paced screen's verdict on its own link takes two reports, and the line's takes four. The first was set aside only if all screens were paced.

**Fix.** It is set aside whenever all paced screens overflow and no other's newest report has room for the load. It also is until the screen has reported on the time since a mate was lowered, or its old reports would lower it just as the line came to fit.

**Cost.** Such a line is relieved after four reports, where the wrong screen was lowered after two.

**Test.** `LinePriorityTest.aLineThatShrinksLowersNoPacedScreenOutOfTurn`.
