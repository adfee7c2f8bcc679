# A request from a clock that was set back stayed pending

**Found by** the project's own records.

**How it showed.** After ten quick channel changes and a step back of 5 s, a request got `PENDING` with `TOO_OLD` for ever.

**Cause.** The agent kept only the highest id whose answer it had forgotten, so every lower id might have been answered.

**Fix.** It lists the forgotten ids of the last 30 s, up to 64. An id among them that is not listed was never seen, and is refused as superseded.

An id from further back still stays pending. The agent accepts no id that is ahead of site time, so only a client that breaks the rule of rising ids by that much can make one.

**Test.** `RequestsTest.aRequestFromAClockThatWasSetBackGetsAFinalAnswer`.

**Cost.** Up to 512 bytes for a viewer that changes channel very fast.
