# The relay forgot a stream's ticket once a newer one had been shown

**Found by** the `screens` tester, a model, with `renewed-phone-needs-the-agent.py` and `valid-phone-is-cut-off-for-another-tickets-end.py`.

**How it showed.** After a renewal, an HLS player had no picture while the agent was down. And a stream under a valid ticket was ended when a newer, shorter ticket of its viewer had expired.

**Cause.** The relay knew one ticket for each viewer, the newest.

**Fix.** It also keeps the ticket that began the stream. Calls for more of that stream are served at once, and the ticket is checked behind them. When the agent shuts the newer ticket out, the relay goes back to the stream's.

**Cost.** An older ticket that has just ended gets one more playlist or segment.

**Tests.** `PhonesTest.aStreamsOlderTicketNeedsNoAgentAndWorksUntilItEnds` and the one after it.
