# A mate that reported every 6 s made a critical screen flap

**Found by** the `planner` tester, a model (`seldom-reporter-lowers-critical-mate.py`). On a line of 100 Mbit/s, a critical TV with Wi-Fi of 13 fell twice in 26 s.

**Cause.** Between the mate's reports, that Wi-Fi was the best figure, and so passed for the line.

**Fix.** While a screen is unmeasured and has not lapsed, the line keeps its load unless someone reports loss. The filter discards loss on a narrow link, so it now keeps one bit of it.

Remembering the mate's last figure would have used a measurement older than 5 s.

**Cost.** If a line shrinks just as a screen falls silent, and no player reports loss, it is relieved up to 15 s later.

**Test.** `LinePriorityTest.aScreensWifiIsNotTakenForTheLineBetweenItsMatesReports`.
