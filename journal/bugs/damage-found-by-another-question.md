# A question misses the damage that another has just found

**Found by** the `deskfix` tester, a model (deskfix-2). **It is open, and no fix has been tried.**

**How it showed.** With one flipped bit and three questions at once, one answer lacked rows and named no gap.

**Cause,** by reading. The first question sets the file aside. Another has already surveyed the coverage, and `HistoryFolder.overlapping` then skips the file without an error. Copying to a new controller probably has the same hole.

**Test.** `tools/known-bugs/history/damage-found-by-another-question.py`.
