# A phone that renewed its ticket lost its picture at its next move

**Found by** the `homes` tester, a model, with `renewed-phone-loses-its-picture.py`.

**How it showed.** An HLS phone went on under a new ticket, and the old one ended. After a cut it had the slate for good.

**Cause.** Checking the new ticket showed it to the agent, so it governed. The relay went on speaking under the old one, which it changed only at a stream's start, and was shut out when that ended.

**Fix.** Any call with a checked ticket that is no older renews the phone's.

**Test.** `PhonesTest.aStreamGoesOnUnderTheNewestTicketThatAnyCallHasShown`.
