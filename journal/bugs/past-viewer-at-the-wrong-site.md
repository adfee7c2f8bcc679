# `why --at` said that a watching viewer was not admitted

**Found by** the `history` tester, a model.

**How it showed.** It had been refused at another site, or had left one.

**Cause.** The last request chose the site.

**Fix.** A site with a session comes first, and a later refusal elsewhere is named. The search also takes in what was learnt up to a day later, where it was 15 minutes.

**Test.** `PastViewerTest.aViewerIsAtTheSiteWhereItHasASession`.

**Cost.** None.
