# One ticket governs a session

## The problem

A session held the ticket that spoke last, the one before it, the newest, and a term in the ledger. Each use picked another, and six bugs followed. Fixing them one by one fails: shutting out a replaced ticket under a retired key and letting in a renewed one pull against each other, unless something says which is which.

## The design

- `Entitlement` names the governing ticket: the newest that was valid when it was shown in this session. It gives the priority and the port.
- A valid ticket is always honoured. An ended one is honoured only if it governs, or while there is no session to learn of.
- A ticket is known by its issue time, expiry and key. Two that share all three end together, so nothing is lost by taking them for one. The ledger keeps that term for undated tickets too.
- A row has one bit for "the ticket in use may not govern". Only then do the short way and the tellings look at the clock and the keys, so a cut reads one more bit for each viewer.

## What failed

**Guessing at lost renewals.** A cut-off site cannot record a renewal. So at first a new owner also honoured an ended ticket that was no older than the recorded one and ended no sooner, until it had heard the viewer. `TicketModelTest` broke that in four of twelve seeds: after a takeover, a ticket that the session had never used was let in, and once to end it. The guess was deleted.

**Treating every ended ticket as a bad one.** `PriorityChangeTest` showed that a client with an expired ticket then waits for ever, where it used to be refused as `ticket_expired`. It now gets the clock and that refusal, with no assignment. Under a retired key it gets `BAD_TICKET`.

**A sweep that evicts ended tickets** lost on reading. `PriorityKeeper` runs neither on a standby nor at a cut-off site.

## The model

`TicketModelTest` at first called the web adapter, so its "HTTP" and "socket" differed only in how long they stayed. It now sends requests, messages and CMCD as text through the agent's own handlers, on a channel whose clock stands still.

## Costs and what is left

- If a renewal is neither recorded nor [noted](bugs/renewal-in-a-cut-off-is-forgotten.md), its agent is replaced, and the new ticket ends before any owner has heard it, the viewer needs another ticket within 260 s.
- A player that keeps an older ticket, after a newer one was shown for its viewer, is shut out when its own ends.
- Undated tickets, such as boxes', now take a term in the ledger, and a renewal at each rotation.
- A member whose term an earlier release did not keep is known by the first ticket that it shows, until it changes channel.
- By the code, a standby that was checked in at between sessions keeps that address beside the next brief's, until the viewer writes to it. A takeover in that time tells both.
