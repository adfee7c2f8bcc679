# Two requests had one id, and the second was called admitted

**Found by** the `clients` tester, a model.

**How it showed.** `viewer.leave(); viewer.tune(next)` ended with `admitted` and no session, in 5 of 116 tries.

**Cause.** Chromium's clock moves in steps of 0.1 ms. The agent took the second request for a retry, without looking at what it asked for.

**Fix.** The page makes each id higher than the last. The agent remembers what each answered id was for, and refuses anything else under it as `ID_IN_USE`, for datagrams too. A new owner has only the ledger, so it compares the channel.

A 400 would have needed no new reason, but pages of 0.4.0 drop their request on one without calling `onAnswer`.

**Test.** `WebPlayersTest.anotherRequestUnderAKnownIdIsRefused` and `ExampleClassesIT.twoRequestsAtOneInstantHaveRisingIds`.

**Cost.** Four bytes for each remembered answer, and the new reason 41.
