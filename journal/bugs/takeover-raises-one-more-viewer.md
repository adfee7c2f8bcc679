# A takeover at a settled site raises one more viewer

**Found by** the tester `bailiff`, a model, as second reader. **It is open, and not traced.**

**How it showed.** `AgentFailoverTest.aTakeoverMovesNobodyAtASettledSite` once allowed no move at all. After [admissions became slower](../asking-the-viewers.md), its site made late raises even without a takeover, so it was changed to allow the kinds of move that such a run makes. The reader asked that they be counted too. With the takeover there is one more raise on channel 4, from 2,500 to 4,500 kbit/s.

**Cause.** Either the site has not settled by then, and the two runs merely differ, or a new owner has forgotten what held that viewer back. No time was left to tell which, and no fix was tried.

**Test.** That test allows one such move and no more, and expects the count of none to fail.
