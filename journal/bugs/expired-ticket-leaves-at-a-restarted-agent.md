# An expired ticket ended a later session at a restarted agent

**Found by** the `homes` tester, a model.

**How it showed.** An agent came back before its forwarder. A client left under a ticket that had expired before the session began. When the forwarder was back, the valid player's session ended.

**Cause.** An ended ticket is honoured while its viewer has no session, and an agent that has not read the table knows of none. The web port waited for the table, and the UDP port did not. The leave then waited in the queue, and was not judged again.

**Fix.** Until it has read the table, the agent answers an ended ticket's Hello with `NOT_READY`. An opening may still bring a session that the table lacks, so until then such a ticket's leave is taken only for a member. The client repeats both.
Judging the leave again in the queue lost on reading, since by then it may have superseded the true player's own.

**Test.** `EndedTicketsTest.anExpiredTicketEndsNoSessionAtAnAgentThatHasYetToReadTheTable`.

**Cost.** A viewer whose own ticket has expired, and that leaves just then without repeating it, keeps its place until its silence ends the session.
