# Boxes that had gone dark blocked the agent's UDP socket

**Found by** the `clients` tester, a model.

**How it showed.** A street's cable was cut, and a budget cut then moved its 6,000 boxes. A live viewer of another site waited up to 2.95 s for a channel change, again and again.

**Cause.** A datagram for a neighbour that answers no ARP stays charged to the socket's send buffer for 3 s. The announcer repeats each move six times in that time, so the buffer filled, and every answer of the lane queued behind it.

**Fix.** The port asks the kernel how full the buffer is. From half full, repeats, rounds of notices and the moves of viewers that have been silent for 3 s wait. The other half is left to answers and to first tellings of viewers that report. A fallback's burst leaves silent viewers to the announcer. Nobody stays untold, since a viewer that speaks is told in the reply.

Two other ways were weighed. A fixed rate for silent viewers is wrong for some size of buffer: Linux's default holds a twentieth of what this machine's does. A second socket on the same port needs the kernel's sieve, which is used only where `rmem_max` is large.

**Test.** `AssignmentAnnouncerTest.viewersThatMayBeDarkWaitWhileThePortIsCongested` and `SealedMovesTest.aViewerThatMayBeDarkIsLeftOutOfTheBurst`.

**Cost.** Two system calls for each repeat or notice. A standby hears no reports, so when it makes a fallback in its owner's place it now tells the viewers one by one, and not in a burst that was sealed during the sync.
