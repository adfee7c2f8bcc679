# A second player that seldom shows an old ticket demotes the viewer

**Found by** the model tester `tester-player-fixes`. 0.4.0 is worse.

**How it shows.** A second player waited for assignments with a basic ticket. Each time its wait of 25 s ended, the critical viewer turned basic for a moment, and was lowered for about 8 s.

**Cause.** `TicketRivalry` forgets a rivalry after 10 s, and a new one lets the ticket that was shown last count. A new owner starts with none.

**Fix.** `TicketRivalry` no longer waits to see two tickets take turns. Any step down to a lower ticket leaves the higher one counting until it has gone unshown for 3 s, which needs no history.
If the higher one comes back within 30 s, the wait grows to its gap plus 3 s, and to at least 10 s. That also mends the mirror image, in which the *higher* ticket is the seldom one and the priority went up and down with it.

The same mistake was in two more places. A request took the priority of its own ticket, so each tune of the second player demoted the viewer; it now takes the one that prevails.
And a new owner believed the first ticket that it saw. For its first 10 s it now lowers no priority for a ticket alone, so nothing new has to be saved or briefed.

An honest downgrade must not wait, or a viewer could take room under a priority that it has lost. So the first wait is skipped for a request, and for a datagram from the address that showed the higher ticket.

**Cost.** A web player's downgrade without a request takes 3 s, and any such downgrade up to 10 s just after a takeover. One that is undone within 30 s and then made again waits 10 to 33 s.
A second player's *request* still dips the priority until the next report if it is that player's first call in 30 s, since it is the very message of an honest downgrade.

**Tests.** Four new ones in `TwoTicketsTest`, which all failed before. The tester's script passed on a real cluster, also with `--takeover`, and was deleted.

**How it ended.** `TicketRivalry` is deleted, and [the newest ticket counts](../the-newest-ticket.md).
