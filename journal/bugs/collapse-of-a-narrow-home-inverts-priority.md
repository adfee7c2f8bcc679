# A narrow home's collapse puts a critical screen below its mate

**Found by** the `replan` tester, a model, once, in `lines-diff.py`. It showed again in one of my two runs on real processes.

**How it showed.** Three screens named a rated port, and their line fell to 4,500 kbit/s. The paced critical one ended on 1,000, and a standard one that reports its capacity on 2,500. In the scripted test it gets its due back by a trial, 12 s later.

**Cause.** Each screen follows its own reports before `JointOverflow` has agreed on a line. The paced one then falls to the share that reached it. In scripted runs the critical screen was spared only if a mate had seen the fall first.

**Fix.** Such screens are now [one home, as on a port without a rate](rate-switches-off-the-reports.md#the-fix-that-stands). There, `LineReports` takes a paced screen's verdict on its own link back in the survey that makes it.

**Tests.** `LinePriorityTest.aHomeThatLosesMostOfItsPacketsAtOnceIsStillDividedByPriority` was the expected failure. Since the outcome had depended on who reported first, `ShrinkingLineTest` plays every mix of paced screens and orders of reports at six rates, and looks for a passed-over screen in each second.
