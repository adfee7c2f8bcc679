# Retiring a key shuts out a player whose CMCD calls bear an earlier pass

**Found by** the `clients` tester, a model.

**How it showed.** The player's newest ticket got 401 for its assignment and its leave, and it kept its group.

**Cause.** Under a retired key, only the ticket that had spoken last was recognised.

**Fix.** The governing ticket is recognised, and the retired key is kept for it. See [one ticket governs](../one-ticket-governs.md), which also has the failed attempts and the costs.

**Test.** `EndedTicketsTest.theNewestTicketOutlastsItsKeyThoughAnOlderSpokeLast`.
