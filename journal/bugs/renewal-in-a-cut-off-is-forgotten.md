# A ticket renewed during a cut-off is forgotten with the owner, and its viewer is shut out for good

**Found by** the tester `players`, a model, as players-8. The list is its report.

- **Harm:** wrong answer. An admitted viewer gets 401 for every call, also after the site is back. It believes in 7,800 while the site has moved it to 2,000.
- **Promise:** V10, V11, security.md (the governing ticket may watch on after it has ended), G3, G21.
- **Takes:** a cut-off in which the viewer shows a renewed ticket and that ticket expires, and then the owner's death. A live standby does not help (`--standby`).
- **Cause:** the governing term reaches the next agent only through the ledger, and `PriorityKeeper.advance` cannot run while cut off. Neither the forwarder's note nor the brief makes it govern, so `Entitlement.honours` falls back on `session.isRecorded`, which is the first ticket.
- **Script:** `renewal-in-a-cut-off-is-forgotten.py`

**Fix.** `UnrecordedTickets` keeps a mark of each governing ticket that the ledger lacks. An ended ticket that matches its viewer's mark is honoured, governs again, and is recorded once that is possible. The marks go into the forwarder's note, at most once a second and only while nothing can be recorded, so a healthy site writes no more than before. An agent that stands in saves them too, and keeps them when it gains the site, which was a second way to lose a renewal.

[A note has misled before](old-disk-revives-old-ticket-priority.md), by not saying what it was about. So a mark is a hash of the ticket's secret with the session's last request and recorded term. One from an old disk matches nothing once the ledger has moved on.

**What lost.** [Guessing](../one-ticket-governs.md#what-failed) lets in tickets that the session never used. Briefs reach no restarted agent. Whole terms take twice the room, and nothing needs them before the ticket is shown.

**What is still open.** A note has 64 KiB, which is room for 4,000 to 6,000 marks, and fewer beside many overrides. `KeyringTest.theNoteHasRoomForThousandsOfUnrecordedTickets` has the expected failure. Nor can a mark be saved while the forwarder is down, or outlast its disk and every agent. Until the renewed ticket is shown to the next agent, that one still honours the ticket that it replaced.

**Tests.** All three cases of `EndedTicketsTest.soItDoesIfItsAgentIsReplacedInTheCutOff` were seen to fail without the fix. `aNotedRenewalIsOfNoUseInALaterSessionThoughAnOldDiskBringsItBack` guards the other side.
