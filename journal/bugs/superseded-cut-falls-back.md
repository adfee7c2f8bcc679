# A site fell back for a cut that was answered `superseded`

**Found by** the model tester `site`, by reading. On real processes we held up the commit for 0.2 s, and sent a source's sequence 3 and then its sequence 2, which was a cut. The site's load fell from 9,000 to 1,600 kbit/s for a cut that never stood.

**Cause.** A controller passed a cut on if it was newer than the committed budget. It did not look at the declarations that it held itself.

**Fix.** It passes a cut on only if that would be its source's word once all held ones are taken. The same script then left the load at 9,000. A cut that arrives first is still passed on, since nothing outdoes it yet.

**Cost.** None.

**Tests.** `MendTest.aCutIsNotPassedOnBehindANewerWordOfItsSourceThatAwaitsItsCommit` and `aCutIsPassedOnBehindAnOlderWordOrAnotherSources`.
