# After a takeover, a web player with a fixed URL was never measured

**Found by** the model tester `clients4`. It came with [the fix that passes a report's wait on](redirect-makes-an-old-report-fresh.md); 0.4.0 does not have it.

**How it showed.** A player called one agent and followed each 307, as `fetch` and the CMCD set-ups do. Once that agent was the standby, undated reports that were 4 s apart all counted as too old. A viewer on a link of 3,500 kbit/s stayed on 7,800.

**Cause.** An undated report dates from the last response on its connection. The owner keeps that bound close by closing the connections of players that seldom report. A 307 left the connection open, so the standby passed the whole interval on as `waited_ms`.

**Fix.** Every 307 closes its connection. A standby could have followed each player's pace as the owner does, but that needs two reports, and does not cover a tune after a pause. A report that really waited still counts as old, since a new connection dates from its opening in the kernel.

CMCD calls take the same path, and the test has a case for them. A WebSocket is closed at a redirect already. An error such as 503 keeps its connection, on purpose: closing would add handshakes at an overloaded agent, and it costs only the next report, whose answer says so.

**Cost.** A player that never learns the owner's URL opens a connection to the standby for each call, with a handshake if it uses TLS.

**Tests.** `WebReportsTest.thePauseBetweenTwoRedirectedReportsIsNotTakenForAWait` failed before. `aRedirectPassesOnHowLongAnUndatedReportMayHaveWaited` had the bug built in: its report was fresh, and only the connection had been idle. It now holds the report's last byte up for the same 4.1 s.
