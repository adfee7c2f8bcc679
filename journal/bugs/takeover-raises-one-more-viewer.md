# A takeover at a settled site seemed to raise one more viewer

**Found by** the tester `bailiff`, a model, as second reader. The `chain` fixer, a model, traced it. **The fault was the test's.**

**How it showed.** `AgentFailoverTest.aTakeoverMovesNobodyAtASettledSite` once allowed no move at all. After [admissions became slower](../asking-the-viewers.md), its site made late raises even without a takeover, so it was changed to compare with a run without the fault. With the takeover there was one more raise on channel 4, from 2,500 to 4,500 kbit/s.

**Cause.** The two runs differed from their first join, since a scenario with one more event draws other random numbers. At second 0.76 one of them left viewers 19 and 189 at 2,500, and the other only viewer 151. Each run raised those 15 s later, so the site had not settled at the kill in second 12.
With the same kill at second 24.9 as the control, the runs agree up to second 12, and both then make the same three raises. The takeover only delays them by 2.9 s.

**Tests.** `aTakeoverAddsNoMoveAtASiteThatIsSettling` keeps the seed and the times. It checks that the control has the same moves up to the kill, and demands the very same moves after it, viewer by viewer.
`aTakeoverMovesNobodyAtASettledSite` kills at second 27 and allows no move at all, as it did at first. Both are on simulated time.
