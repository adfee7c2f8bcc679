# A join without a report took a critical mate's room

**Found by** the `planner` and `record` testers, both models (`join-without-report-lowers-critical-mate.py`). On a line of 14 Mbit/s a basic TV joined on 10, and the critical one fell from 10 to 3 for 12 s, or for good if the other stayed silent.

**Cause.** The agent folded a line's limit into the asker's link state. An asker without a state got no limit, though its mates had measured the line.

**Fix.** A request carries the limit apart from its own state, and the planner applies it ([the design](../who-owns-a-lines-load.md)).

**Cost.** A screen that never reports stays on what the others left it, whatever its priority. That was so on ports with a rate already.

**Test.** `LinePriorityTest.aJoinWithoutAReportGetsWhatItsMatesReportsLeave`.
