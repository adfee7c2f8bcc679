# A handoff took the new tier back

**Found by** the model tester `wire-fixes`. It came with the fix for scene cuts.

**How it showed.** After one late key frame, about one handoff in 20 gave the viewer its new tier, took it back at 1.7 s, and lost nine pictures.

**Cause.** One late key frame makes a clock uneven, and an uneven clock always got a handoff. A key frame in its first 100 ms was ignored, since the viewer might not be listening yet. But the viewer usually was, and left the old group.

**Fix.** No handoff begins if a key frame is foretold for those 100 ms, so the move is a swap at the next one, as in 0.4.0. A scene cut cannot be foretold. If one comes then, the port keeps both groups until the next key frame or the deadline, and then the new one.

The tester proposed adding the entry only after the 100 ms, which would leave no doubt at all. I weighed it and did not build it: a forwarder that died in that time would leave a receiver of 0.4.0 without a group.

**Cost.** A viewer that misses such a scene cut loses the pictures from 1.7 s to the next key frame.

**Tests.** `KeyFrameMovesTest.aKeyFrameThatIsDueWhileTheViewerIsToldBeginsNoHandoff` and `aTierIsNotTakenBackOnceItHasBroughtAKeyFrame`. The tester's script then lost none of 944 pictures.
