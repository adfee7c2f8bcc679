# A socket was never told that its session had expired

**Found by** the `clients` tester, a model.

**How it showed.** A laptop slept for 270 s. The page reconnected, reported with no error, and showed for ever a channel that the site no longer gave it.

**Cause.** The agent forgets an expired session within 2 s. A datagram viewer learns of that through its `held_number`, but a socket had no way to give one, and `?after=` became a Confirm, which was not checked.

**Fix.** `onCall` looks for an unseen end on every call, before the Welcome. A hello may give `after`. Pages of 0.4.0 give none, so a report on such a socket counted as holding number 1, until [that was narrowed](socket-hears-of-expiry-that-never-was.md).

The tester proposed to answer every hello of a non-member with `ended`. That would greet every new player with the end of a session that it never had, before its first tune. Waiting for a report limits that to a player that reports without a session, for which `ended` is true.

**Test.** `WebSocketsTest.aPlayerWhoseSessionIsForgottenHearsThatItHasEnded`.

**Cost.** None.
