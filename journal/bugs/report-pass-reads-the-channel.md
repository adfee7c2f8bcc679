# A pass from a log reads the channel and lowers the picture

**Found by** the project's own records.

**How it showed.** A pass for reports is meant for URLs. Each answer to it held the assignment. It also counted as a shown ticket, and drew a datagram client's news to the web port.

**Cause.** Behind the check of its path, a call with a pass was handled like one with the ticket.

**Fix.** Such a call has a way back of its own, which carries no assignment. It chooses neither the viewer's ticket nor its address, and takes none of its eight visits.

**Test.** `EndedTicketsTest.aPassHearsNoAssignmentAndTakesNeitherThePriorityNorTheNewsFromItsViewer`.

**What is left.** A stolen pass can still report falsely while its ticket works. Within a session that is a limit: a standard player sends a fixed URL and no secret, so a copy of that URL is all that the player itself has. Across sessions it is not. A pass could end with its session, but the released manual promises the ticket's life, and the ledger does not say when a session began. We did not build that.
