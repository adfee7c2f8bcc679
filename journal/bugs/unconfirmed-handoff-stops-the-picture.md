# A forwarder that stopped before confirming a handoff stopped the picture

**Found by** reading, as what [the kernel's deadline](paused-forwarder-keeps-handoff.md) left. It was never seen on real processes, since the window is one turn of a loop.

**Cause.** The port was changed before the confirmation was written. After a crash in between, the kernel ended the only group that the viewer knew of.

**Fix.** The earlier entry held that neither order is safe, because a viewer that is told first listens for a group that never comes. That is so only because the receiver gave its old group up after 4.6 s. It now keeps it for as long as nothing comes of the new one, and 2.3 s beyond. The port is changed 1 ms after the install, in the stage `CONFIRMING`. The same change in the receiver keeps the picture when a forwarder dies while a swap waits, which is a window of seconds.

**What is left.** The order rests on a timer. If the link's thread is another one and is starved for that millisecond, the old window is open for as long. A receiver of 0.4.0 goes dark after a crash within that millisecond.

**Cost.** A handoff's new group comes 1 ms later.

**Tests.** `KeyFrameMovesTest.aHandoffReachesThePortOnlyOnceItIsConfirmed` and `GroupReceiverTest`.

**How it ended.** The timer is gone. `Link.afterWriting` says when the kernel has the confirmation, and only then is the port changed. If that never comes, the handoff runs out and becomes a swap. A power loss can still take what the kernel had, but it takes the bridge too.
The old test asked that the agent had *received* the confirmation, which held only because the simulated link took under 1 ms. It now kills the forwarder as the port changes, and asks that the confirmation still arrives. It fails if the port is changed at once,
and `aHandoffWaitsForAsLongAsItsConfirmationIsUnwritten` fails with the timer.
