# A channel's peak over a week was below its peak over an hour

**Found by** the `reports` tester, a model.

**How it showed.** It was 10 for an hour, and 0 for a week.

**Cause.** At most 170 minutes were read.

**Fix.** Every minute is read, in stretches of six hours. The peak of a sum cannot be taken where the rows lie, since different controllers answer for different shards.

**Test.** `RecordedEventsTest.aChannelsPeakAndMeanAreOfEveryMinuteHoweverLongThePeriod`.

**Cost.** A week reads 60 times as many rows.
