# One lossy second tied two homes together for good

**Found by** the `edge` tester, a model, half an hour after the fix that caused it (`one-lossy-second-ties-two-homes.py`).

**How it showed.** Two homes with lines of their own named one PON port. Both lost 3% for a second. One TV then fell by a tier, and stayed there.

**Cause.** [That fix](rate-switches-off-the-reports.md) took a loss that all screens share for proof of one line. It then kept the load so low that nothing could ever disprove it.

**Fix.** We took the mechanism out. Demanding several lossy reports would only have made the trap need a longer outage, and letting the mark expire would have cost a real home its picture at every try.

**Test.** `LinePriorityTest.aSecondOfLossThatTwoHomesShareLowersNeither`, which we did not run with the mechanism in.

**Cost.** The older bug was open again, until a fix that keeps no verdict.
