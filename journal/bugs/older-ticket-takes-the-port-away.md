# A call under an older ticket takes the viewer off its line

**Found by** the `clients` tester, a model.

**How it showed.** A player's CMCD calls bore the pass of a ticket without a port. It was raised beside its neighbour, to 15.6 Mbit/s on a line of 12.

**Cause.** The priority came from the newest ticket, but the port from whichever spoke last.

**Fix.** Both come from the governing ticket. See [one ticket governs](../one-ticket-governs.md), which also has the failed attempts and the costs.

**Test.** The tester's script fails before the fix and passes after it. `EndedTicketsTest.callsUnderAnOlderTicketLeaveTheViewerOnItsLine` does too. Its first form passed without the fix: its line of 7,000 kbit/s had room for both screens' goals of 2,500, so nobody wanted a raise. It now has 3,600, and the screens first settle for 10 s.
