# A box kept its old priority if its row changed while the relay restarted

**Found by** the `homes` tester, a model, with `box-keeps-old-row-after-relay-restart.py`.

**How it showed.** A box that the table had lowered to basic stayed premium, and a cut lowered a standard box in its place.

**Cause.** Boxes' tickets have no time of issue. Of two such, the agent prefers the new one only if it comes from the old one's address, or with a request.

**Fix.** The notes say for which ticket and device each box was placed. A relay that finds others in the row, or no note, asks for the channel again. Dating the tickets lost on reading: each start of a forwarder would change every ticket, a clock that went back would undo it, and it does nothing for a changed device.

**Cost.** A relay without notes makes one request for each watching box. At a cut-off site those are refused and repeated, while the boxes watch on.

**Test.** `UnusualBoxesTest.theNextRelayAsksAgainForABoxWhoseRowHasChanged`.
