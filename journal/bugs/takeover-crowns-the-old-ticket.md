# A takeover or a lull made a viewer's old ticket win for good

**Found by** the model tester `tester-edges`. It came with [the rule for two tickets](two-tickets-flap-a-neighbour.md).

**How it showed.** Viewers were renewed from `basic` to `critical`, while their CMCD calls kept the old ticket. After a takeover about half were `basic` for good, and after a pause of 12 s in those calls all were.

**Cause.** Of two tickets that took turns, the one that this agent had seen second counted. A new agent, or one that had forgotten the pair, could see them in either order.

**Fix.** The valid ticket with the higher priority counts, which needs no memory. Its holder could have that priority anyway, by showing it alone. An expired ticket, which could win before, now yields.
Ordering by expiry was rejected: a day's upgrade expires before the year's ticket beside it.

**Tests.** `TwoTicketsTest.aLullInTheOldTicketsUseDoesNotMakeItTheOneThatCounts` and `aTicketThatHasExpiredYieldsToItsRival`.

**Cost.** A downgrade by ticket waits until the old ticket has expired or is out of use; an override does not. After a takeover or a lull the priority may still dip once, until both tickets have been seen again.
