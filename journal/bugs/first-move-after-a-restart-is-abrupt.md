# The first move after a forwarder's restart does not wait for a key frame

**Found by** the second reader of the tests, a model. It is open, and came with the forwarder's wait for its owner (`c8cb5f3b`). That commit made `aMoveJustAfterARestartWaitsUntilTheKeyFramesAreKnown` send an owner's word first, and the test as it had been fails.

**How it shows.** If the first install after a restart moves a viewer, its old group goes at once and the new one starts between two key frames. With the word first, the same move waited 2.5 s for a key frame. It was seen only on the simulated switch.

**Cause.** `ForwardedSite.onSaved` applies the install and then releases the table. The data plane never sees the reloaded one, so the move looks like a join.

**How far it reaches.** By reading, an owner that has run all along vouches for the table before it sends a record. So it takes a new agent too, whose mend moves a viewer. That picture stands still until the next key frame.

**Not tried.** Showing the reloaded table to the plane first would deliver an old disk's table, which the wait is there to prevent. The plane would have to learn from the switch's entries what each viewer has.

**Test.** `KeyFrameMovesTest.aMoveInTheFirstInstallAfterARestartWaitsToo`, which is expected to fail.

**How it ended.** The switch's entries alone do not say which screen has a group, nor its channel or rate, and the disk's table alone may be old. So the plane starts a viewer in the group that the disk recalls only if its port still has that entry.
The first table is then a move like any other, and a cut in it still waits for nothing. A test of that cut showed that a group which was left at the start counted at an unknown rate, so its successor waited 58 ms; it now keeps the recalled rate.
