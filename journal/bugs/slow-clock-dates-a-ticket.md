# A controller that starts slow dates tickets too early

**Found by** the `centre` tester, a model (`slow-clock-dates-tickets.py`). It came with [the fix for fast clocks](fast-clock-dates-a-ticket.md).

**How it showed.** One controller was down, and another started two minutes slow. Its `basic` ticket lost to an older `critical` one, and it said that a time 2 s ago had not come yet.

**Cause.** Of two clocks that it has never seen agree, a controller takes the slower. A restart forgets the time that was last agreed.

**Fix.** Each controller sends that time beside its own, and one that has none adopts it and passes it on. Until a controller has it, or has heard a clock within 5 s of its own, a call for a ticket waits, and is answered 503 after 3 s. That covers its first second, and two controllers that start together with different clocks, where nothing can say which is right.

**A wrong guess.** We first sent the common time. That is held within the range of the clocks that are heard, so a peer that had been alone for 5 s sent its own wrong clock. The test with the error on the peer's side showed it.

**Cost.** Nine bytes a second to each peer. Two controllers that have both restarted, and are over 5 s apart, issue no ticket until the third returns or a clock is set.

**Tests.** `ClusterClockTest.aControllerThatStartsBesideOnePeerGoesByTheTimeLastAgreed` replaces the expected failure, whose peer sent no agreed time. Two more there cover a pause and a common start.

**The 503 is right.** Either clock may be the wrong one, and a wrong date decides a viewer's priority. It is also rare: in `TicketDatesTest`, the two did not become ready within two minutes until the third was given up. That test shows the refusal, and its end once a clock is set. It fails with the wait taken out.
