# A replaced owner went to the head of the standbys' line

**Found by** the `core` tester, a model (`paused-owner-jumps-the-line.py`).

**How it showed.** An agent that had just stalled got the sites back before one that had been healthy all along, against the manual.

**Cause.** The roster is in the order in which links first attended, and a paused owner keeps its link.

**Fix.** The forwarder moves an agent to the end when its epoch falls to 0.

**Test.** `StandbyTest.aFormerOwnerGoesToTheEndOfTheLine`. The fix costs nothing.
