# One fast clock prolonged tickets, cuts and disabled tiers

**Found by** the tester `witness`, a model, as witness-3.

**How it showed.** One controller's clock was a day fast, and another controller was down or had just been paused. A ticket, a cut, a raised budget and a disabled tier, each for 5 s, all stood after 27 s.

**Cause.** A duration counted from the fastest clock unless three readings were settled, so that nothing could end early. The time last agreed was known, but only dates used it.

**Fix.** [One agreed time](../one-agreed-time.md). The same mistake in the other direction, a slow clock of two that put off every expiry and planned start, went with it.

**Test.** `ClusterClockTest.oneWrongClockOfTwoMovesNoExpiryAndMisleadsNoAgent`, whose four cases fail with the old class. The tester's script passes on real processes.
