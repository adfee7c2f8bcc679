# Viewers that had left filled the site

**Found by** the `stress` tester, a model.

**How it showed.** 100,000 viewers came and left within 260 s, never more than 2,000 at once. The next 4,000 joins were refused as `SITE_FULL` at a site that the API showed as empty.

**Cause.** An ended session is kept for 260 s, so that a retry gets the same answer, and the limit counted every row of the table.

**Fix.** Ended sessions no longer count towards the 100,000. Memory still needs a bound, so a site remembers at most 200,000 sessions of both kinds, and refuses a newcomer past that as `OVERLOAD`. That takes 770 departures a second for over four minutes.

The tester also proposed forgetting the longest departed. A late retry of a join that had been admitted would then be refused as too old, which is a wrong answer in place of a refusal.

**Test.** `SessionsTest.viewersThatHaveLeftDoNotFillTheSite`.

**Cost.** A site with such a turnover may hold twice as many sessions in memory.
