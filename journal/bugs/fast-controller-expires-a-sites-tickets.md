# An agent that heard only a fast controller refused valid tickets

**Found by** the tester `witness`, a model, as witness-9.

**How it showed.** One controller was fast, a second was down, and the agent's link to the third failed. A ticket with an hour left was refused as expired, and its viewer was raised to a disabled tier.

**Cause.** A controller told agents its own time unless it heard two others. The agent had nothing to outvote it with.

**Fix.** [One agreed time](../one-agreed-time.md): it tells them the common time.

**Test.** `ClusterClockTest.oneWrongClockOfTwoMovesNoExpiryAndMisleadsNoAgent`, which fails with the old class. The tester's script passes on real processes.
