# A basic screen's loss split a group, and lowered its critical mate

**Found by** the `planner` tester, a model (`loss-of-basic-lowers-critical-mate.py`). Two TVs shared 10 Mbit/s on a line of 12. The basic one moved to 3 for its own loss, the line had 13, and the critical one followed.

**Cause.** The planner checked lines only for raises. A move down that opens a group adds load too.

**Fix.** Every move is checked ([the design](../who-owns-a-lines-load.md)). One that nothing forces is put off.

Putting it off always would have been the same fault with the roles swapped: a basic screen would keep a critical one on a lossy tier. So a leaver that outranks the rest of its group takes them along.

**Test.** `LinePriorityTest.aLowerPrioritysLossSplitsNoGroupOnAFullLine`.
