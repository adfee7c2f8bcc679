# Two tickets made a neighbour's picture come and go

**Found by** the `clients` tester, a model.

**How it showed.** One viewer ran two players, with an old and a new ticket. A neighbour was parked and resumed 40 times in 30 s.

**Cause.** The ticket shown last gave the priority, and each report showed the other one.

**Fix.** `TicketRivalry` notices two tickets that take turns, and lets [the better one](takeover-crowns-the-old-ticket.md) count until it has not been shown for 10 s. Replies are still sealed with the ticket shown last.

The tester proposed never to go back to a ticket that was just replaced. But a ticket without an expiry is the same text each time, so undoing an upgrade would have waited 10 s. The first return therefore counts at once.

**Test.** `TwoTicketsTest`.

**Cost.** One flap, before the rivalry is seen.
