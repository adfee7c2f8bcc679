# A narrow home's collapse puts a critical screen below its mate (open)

**Found by** the `replan` tester, a model, once, in `lines-diff.py`. It showed again in one of my two runs on real processes.

**How it showed.** Three screens named a rated port, and their line fell to 4,500 kbit/s. The paced critical one ended on 1,000, and a standard one that reports its capacity on 2,500. In the scripted test it gets its due back by a trial, 12 s later.

**Likely cause.** Each screen follows its own reports before `JointOverflow` has agreed on a line. The paced one then falls to the share that reached it. In scripted runs the critical screen was spared only if a mate had seen the fall first. I did not trace it further, and have tried no fix.

**Test.** `LinePriorityTest.aHomeThatLosesMostOfItsPacketsAtOnceIsStillDividedByPriority`, as an expected failure.
