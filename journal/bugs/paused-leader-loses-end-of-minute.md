# A paused leader took the end of a minute out of the report

**Found by** the `history` tester, a model.

**How it showed.** 49 joins vanished, with no gap, once the old leader was back.

**Cause.** It bridged the last three seconds, called the minute whole, and booked the late records in its next one.

**Fix.** Events count in the minute of their log entry, however late. A minute is whole only if its replica kept a quorum until 3 s after it. We first thought of spoiling a minute for any late record, but under load one is a few milliseconds late in most minutes.

**Test.** `KeptHistoryTest.aLeaderThatIsPausedAsAMinuteEndsTakesNothingOutOfIt`.

**Cost.** A minute is written 6 s after its end, where it was 2 s.
