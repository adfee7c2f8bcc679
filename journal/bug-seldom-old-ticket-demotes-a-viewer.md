# A second player that seldom shows an old ticket demotes the viewer

**Found by** the model tester `tester-player-fixes`. 0.4.0 is worse. It is open, and no fix has been tried.

**How it shows.** A second player waited for assignments with a basic ticket. Each time its wait of 25 s ended, the critical viewer turned basic for a moment, and was lowered for about 8 s.

**Cause.** `TicketRivalry` forgets a rivalry after 10 s, and a new one lets the ticket that was shown last count. A new owner starts with none.

**What to try.** Let a lower ticket count only once the higher one has gone unshown for a few seconds.

**Test.** `tools/known-bugs/web/seldom-old-ticket-demotes-a-viewer.py`, which is expected to fail.
