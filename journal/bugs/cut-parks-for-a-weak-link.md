# A cut parks neighbours for one viewer's weak link

**Found by** the `decision-fixes` tester, a model.

If a tablet's link falls first and the cut comes after, two boxes are parked at 4,600 kbit/s, where everyone fits in 4,500. 0.4.0 has it too.

**It is no fault.** [The requirements leave no other placement](../forced-choices.md), which `ForcedChoicesTest` shows. Its script is gone, since it could pass only by a move that `fresh` would forbid.
