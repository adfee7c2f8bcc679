# A full site called new joins `TOO_OLD`

**Found by** the `clients` tester, a model. Of 12,000 newcomers to a site of 100,000, thousands heard `TOO_OLD` within 2 s.

**Cause.** The agent remembers 4,096 viewers that it has turned away. A stranger's request that is older than one it has forgotten may be a replay, so it is refused unseen, and `RequestDesk.unseen` had only the one reason for that.

**Fix.** A request under 30 s old gets the reason that a forgotten refusal had.

**Test.** `SessionLimitTest.aJoinThatMayHaveBeenTurnedAwayAlreadyIsNotCalledTooOld`.
