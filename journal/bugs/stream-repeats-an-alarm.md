# The stream can repeat or miss an alarm when another copy takes over

**Found by** a model that read the documents and the sources.

**How it showed.** The manual says so. A cursor must lie between two dates of the same alarm, which usually differ by under a second.

**Cause.** Each replica dates alarms, and an agent's own refusals, by itself.

**Fix.** There is none yet, and none was built. Rounding the dates only makes it rarer. A cursor that names its copy fails just when that copy dies. Logging alarms would do it, or a cursor that stops only at whole minutes, which would put the stream a minute behind.

**Test.** `KeptHistoryTest.aCursorGivesAnAlarmOnceThoughControllersSawItAtDifferentTimes` is an expected failure.

**Cost.** None.
