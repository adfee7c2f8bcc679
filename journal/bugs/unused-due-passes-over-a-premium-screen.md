# A port lent an unused share to a basic screen ahead of a premium one

**Found by** the `audit` tester, a model. The uplink could not raise a critical TV. Its premium neighbour stayed on 1,000 kbit/s and its basic one on 5,000, though swapping them was free.

**Cause.** Room that a screen left unused went to whoever held it, and only the rest to raises. A due also ignored its screen's loss, so a lossy screen was due a tier that it would never take.

**Fix.** While a priority is owed a raise, the line is divided again for each lower one, with those above it left where they are. The planner still caps everyone at their dues if the first raise comes after all. A due now allows for loss.

**Cost.** Such a line is divided up to three more times in each survey.

**Test.** `LinePriorityTest.anUnusedDueIsLentByPriority`. The tester's script passes.
