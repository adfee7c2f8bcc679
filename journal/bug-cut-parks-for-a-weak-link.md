# A cut parks neighbours for one viewer's weak link

**Found by** the `decision-fixes` tester, a model. It is open, and no fix has been tried.

If a tablet's link falls first and the cut comes after, two boxes are parked at 4,600 kbit/s, where everyone fits in 4,500. By reading, `Rationing.findStuck` spares neighbours only when a viewer is about to be lowered. 0.4.0 has it too.

**Test.** `cut-parks-for-a-weak-link.py` in `tools/known-bugs`, which is expected to fail.
