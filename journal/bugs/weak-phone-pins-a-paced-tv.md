# A phone's weak Wi-Fi pinned a paced critical TV to its lowest tier

**Found by** the `planner` tester, a model (`weak-phone-pins-paced-critical-mate.py`). On a line of 100 Mbit/s the phone reported 4. After a channel change the TV had 1, and never made a trial.

**Cause.** Only reports of capacity counted as room, and the phone made the only ones.

**Fix.** A load that a paced screen receives whole counts as room for a request. That alone passes the script, but not a TV that joins second. Only a trial can tell that case from a line of 4, so a paced screen now makes one past its mates' reports, unless a mate has a higher priority.

**Wrong guess.** That reports below a load which arrives whole could be thrown away. Just after a join the paced screen has not yet reported the overflow, so every limit would have been off for a second.

**Cost.** Where the reports are true, each trial overflows the line for a second or two, at gaps that double up to 13 minutes. A paced screen beside a *higher* priority on weak Wi-Fi still stays low.

**Test.** `LinePriorityTest.aMatesWeakWifiCostsAPacedScreenNothingInAChannelChange` and the three after it.
