# A request that is installed with a move down erases its hold-down

**Found by** the `ordeal` tester, a model (`request-erases-hold-down.py`). Viewers were raised after 3 to 5 s into the tier that had just failed.

**Cause.** `Sessions.follow` gave a viewer's filter only the net effect of an install, with the last record's reason. A cut in the same install hid the move in the same way, and also marked the failed tier as one that was given up for budget.

**Fix.** The filter first hears of each hidden move down for the link or the line, and then of the rest of the way. The viewer is still told only the net effect.

**Test.** `SessionsTest.aMoveDownForTheLinkStartsItsHoldDownThoughALaterRecordComesWithIt` fails without the fix, for a request and for a cut. The tester's script could not get both records into one install on my crowded cores, so the fix was not seen on real processes.

**Cost.** An install of several records is read once more. A move that only a snapshot holds still shows just its last reason.
