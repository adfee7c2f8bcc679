# `why --at` lost a viewer whose tier had had a new address

**Found by** the `nightshift` tester, a model (nightshift-6), under a clock that it stepped forward.

**How it showed.** An hour after their last channel change, two viewers that still watched had no place in the history.

**Cause.** A new address gives a viewer a new number, and made no event. The next roll call skipped it for that number, so its last event fell out of the hour that a question looks back.

**Fix.** Whoever gets a new number without an event is listed as having stayed. That costs one row each.

**Test.** `RecordedEventsTest.aViewerWhoseTierGetsANewAddressIsListedAgain`.
