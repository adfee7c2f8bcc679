# A viewer on a retired key could neither report nor leave

**Found by** the `clients` tester, a model.

**How it showed.** After a clock step or a handover, `tiercast watch` waited for ever for a Welcome. The repeat of an HTTP leave got 401.

**Cause.** A Hello was checked only against the keyring, and not against the session's own ticket. The web port turned a lapsed ticket away as soon as its leave had taken effect.

**Fix.** A member's Hello may be sealed with the ticket that its session has. The web port lets any genuine ticket leave.

**Test.** `DatagramsTest.aMemberWhoseKeyIsRetiredCanReadTheClockAgainAndLeave` and `WebPlayersTest.aLapsedTicketHearsTheOutcomeOfItsLeaveAgain`.

**Cost.** None.
