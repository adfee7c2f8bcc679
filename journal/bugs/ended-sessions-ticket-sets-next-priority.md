# A ticket from an ended session sets the priority of the next

**Found by** the `clients` tester, a model.

**How it showed.** A web player reported once more after its leave. The subscriber then joined with an older, critical ticket, counted as standard, and was parked for a premium viewer.

**Cause.** The end of a session cleared its newest ticket, but any later call set it again.

**Fix.** A join starts from its own ticket, also when it waits behind a leave. See [one ticket governs](../one-ticket-governs.md), which also has the failed attempts and the costs.

**Test.** `EndedTicketsTest.aTicketThatWasShownBetweenSessionsDoesNotSetTheNextOnesPriority`.
