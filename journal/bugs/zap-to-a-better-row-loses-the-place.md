# A channel change onto a better row gave the box's place away

**Found by** the `screens` tester, a model, with `zap-to-a-better-row-loses-the-place.py`. It came with [the choice of the better row](channel-change-skips-a-better-row.md).

**How it showed.** At a full site a box changed channel, and ended on the slate while a parked viewer of a lower priority got its room.

**Cause.** The change became a join in one row and a leave in another. The join was refused while the old row had the room, and the leave gave that to the parked viewer.

**Fix.** The old row keeps its place until the join is answered. If that is refused for budget, the box goes back to the old row, which changes channel. If it ends without a place there too, it waits in the first free row again.

**Cost.** Such a box keeps its lower priority until its next change.

**Test.** `UnusualBoxesTest.aChannelChangeWhoseBetterRowIsRefusedKeepsItsSession`.
