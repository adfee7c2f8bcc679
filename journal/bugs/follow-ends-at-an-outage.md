# `events --follow` ended at the first call that failed

**Found by** the `reports` tester, a model.

**How it showed.** The only controller was stopped for 7 s, and the command exited.

**Cause.** It did not try again.

**Fix.** It warns once and waits, unless the token or the request is refused.

**Test.** `HistoryIT`.

**Cost.** None.
