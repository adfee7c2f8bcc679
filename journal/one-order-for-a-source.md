# A source's withdrawals and readings have one order

**The problem.** A source has two entries in a site's budget, its declaration and its link reading, and each was ordered only against its own kind. A withdrawal ends both, but was ordered only against the declaration.
A model tester paused a controller under a numbered call, made the next call at another, and woke the first. Withdrawal 2 then ended reading 3, and the site went above its link. The other way round, reading 1 (`down`) came after withdrawal 2, and parked a critical viewer.

| Option | Why not |
|---|---|
| One counter for all of a source's calls | A cut and a reading do not overrule each other. Cut 5 would be dropped because reading 6 overtook it, and a program that counts the two apart would lose every cut. |
| Compare numbers across tokens | An operator's script that withdraws a poller's source with the time as its number would silence that poller for good. |
| Leave a withdrawn reading as a marker at each withdrawal | It needs no new field, but the markers use up the token's 128 remembered readings, and past that the fence would vanish in silence. |
| **A fence in the declaration** | Chosen. |

These were weighed on paper, and only the last was built. The declaration keeps the number and token of the source's newest numbered withdrawal, and hands them on to whatever replaces it. That costs 11 bytes or more for the fence and 10 for the token, for each source.

**A wrong first thought.** I meant to give an overtaken withdrawal no effect at all. Then reading 1, withdrawal 2 and cut 3 leave different budgets in different orders of arrival. So it still ends what is older, and is answered `superseded` once that is committed.

**Test.** `SourceOrderTest` tries all 243 series of five calls in all 120 orders, each twice over, against a plain model. It fails without the fence.
