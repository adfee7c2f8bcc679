# The newest ticket decides a viewer's priority

**The problem.** A viewer may run two players with two tickets, and nothing in a ticket said which came later. `TicketRivalry` guessed with waits of 3, 10 and 30 s, and was mended [twice](bugs/takeover-crowns-the-old-ticket.md) [more](bugs/seldom-old-ticket-demotes-a-viewer.md).
One case could not be mended: the first request of an old player is the very message of an honest downgrade, so it lowered the viewer until the next report.

**The design.** A ticket has `issued_us`, from the cluster's clock. Of the valid tickets that a viewer has shown in its session, the newest counts. The ledger keeps that ticket's issue time and expiry, so a new agent needs no grace period. No timer is left.

| Option | Why it lost |
|---|---|
| Order by expiry | A day's upgrade expires before the year's ticket beside it. |
| Keep the issue time only in the agent and its briefs | A lone agent that restarts believes whichever player reaches it first, and web players are not briefed. |
| Keep it in the forwarder's note | The note has 64 KiB, and a site may have 100,000 viewers. |
| Keep only the issue time in the ledger | A new agent could never learn that the newest ticket had expired, so a day's upgrade would last for the whole session. |
| Write the ledger only when the priority changes | After a daily renewal the ledger would hold an expired term, and a restart would hand the viewer to its old ticket. |
| Write a renewal as a request for the same channel | The viewer would get a new number, and `why` would list a request that it never made. So a record has `renewals`, which move nobody. |

**Cost.** A Hello is 9 bytes longer. A ledger takes 16 bytes more for each viewer, and a snapshot 9 to 13, all by calculation. The terms lie in an array of their own that copies share, so the copy that a cut makes has not grown.
Two tickets for one viewer are no longer the same text. We had not thought of that, and a script that fetched a ticket for each click made the example page start afresh each time.
A renewal takes one request to the controllers. A forwarder of 0.5.0 drops the terms from its table. An agent that has only that table believes the first ticket that it is shown, and asks for no renewals, so that an upgrade starts no storm.

**Tickets without an issue time** count as the oldest. Between two of them the rules of 0.5.0 that need no timer remain: a request or a player's own exchange decides, and otherwise the higher priority.

**Tests.** `TwoTicketsTest` was written anew, since five of its tests pinned the waits. `TicketRenewalTest` covers the ledger.
