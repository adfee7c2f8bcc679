# A question missed rows that another had just found damaged

**Found by** the `deskfix` tester, a model (deskfix-2).

**How it showed.** With one flipped bit and three questions at once, the first set the file aside. Another had already asked who has what, read no rows, and named no gap. By reading, a parcel could likewise have copied coverage without its rows.

**Cause.** A question trusts a controller's coverage for as long as it runs. The same mistake let it miss an hour that expired meanwhile, or rows that a restart had taken from memory.

**Fix.** Coverage comes with an *edition*, a number that changes with every damaged or missing file, deletion and restart. Each later inquiry names it, and the controller compares it *after* reading the rows. If it differs, the asker surveys again, as it already did on finding damage itself.

**An option that lost.** Looking for damaged files in each inquiry's minutes mends only the case that was found.

**Test.** `KeptHistoryTest.aQuestionUnderWayLearnsOfDamageThatAnotherHasFound` needs no race, since it opens two questions and asks them in turn.

**Cost.** Each inquiry lists the history's folders once more. An hour's expiry ends a round of copying, which goes on a minute later.
