# The stream repeated or missed an alarm when another copy took over

**Found by** a model that read the documents and the sources.

**How it showed.** The manual said so. A cursor had to lie between two dates of the same alarm, which usually differed by under a second. By reading, a restarted controller also recorded every standing alarm anew.

**Cause.** Each replica dated alarms, and an agent's own refusals, by itself.

**Fix.** The leader logs both, and every history takes them from the log, as it does records. The standing alarms and the last logged refusal are part of the site's replicated state, so a new leader goes on where the last one stopped. An agent names the series of its refusals, since their numbers start again when it does.

**Options that lost,** on paper. Rounding the dates only makes it rarer. A cursor that names its copy fails just when that copy dies. A cursor that stops only at whole minutes still has the minute's edge. Sending the leader's dates to the other histories needs numbers, repeats and a hand-over, which is a second log.

**Tests.** `LoggedNewsTest` restarts three simulated controllers in turn. `KeptHistoryTest.aCursorGivesAnAlarmOnceThoughControllersSawItAtDifferentTimes` was the expected failure. Its fixture now plays the leader, so it shows only that the history keeps the log's date.

**Cost.** One small write for each change of a site's alarms, at most about once a second, and some 25 bytes of log for each refusal. They go with the routine writes, and wait while the log is backed up. A leader works out each site's state once more every second. None of that was timed. Refusals from before a restore or a recovery are left out, since the lost log may have had them. Simulations without a history log no news.
