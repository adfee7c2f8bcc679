# A ticket's secret travelled in the clear by default

**Found by** the project's own records.

**How it showed.** `--http` served plain text at any address, and a web player sends its whole ticket.

**Cause.** TLS was only advice in the manual.

**Fix.** Off loopback the agent does not start with plain HTTP unless it is given `--plain-http`. A player that sends `Tiercast-Keeps-Ticket` gets a `Location` without the ticket.

The default redirect still holds the ticket, because the documented `curl -L` and browsers drop `Authorization` on the way. We weighed a short-lived pass in its place. A 0.4.0 agent would answer that with 401 during an upgrade, and it needs wall clocks that agree.

**Test.** `AgentFileTest.plainHttpOffLoopbackNeedsTheOperatorsWord`, and `WebPlayersTest.aSocketIsToldOfAnswersMovesAndANewAgent`.

**Cost.** An upgrade step for agents with a bare `--http` off loopback.
