# A wrong cursor ran the controller out of memory

**Found by** the `history` tester, a model.

**How it showed.** `after=TIME-999999&limit=1` fetched a million events, and ended a controller with 512 MB.

**Cause.** The asker fetched `passed + limit` events, and skipped only those of one millisecond.

**Fix.** It counts that millisecond's events by site, and has the one controller that holds the cursor's site skip with `OFFSET`. A plain offset, as proposed, would be wrong, since one millisecond's events come from several controllers. Old cursors keep their meaning.

**Test.** `KeptHistoryTest.aCursorThatNoAnswerGaveGetsNoMoreThanItsLimit`.

**Cost.** Up to three more small inquiries for a page that follows a full one.
