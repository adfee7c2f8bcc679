# Replacing controllers in turn lost the history

**Found by** a model that read the documents and the sources.

**How it showed.** The manual said so.

**Cause.** A new controller got no files.

**Fix.** Each controller copies the minutes of its shards that it lacks, and `cluster remove` waits for the last copy. [The design](../history-under-faults.md) has the details. A backup still has no history, which can be 50 GiB.

**Test.** `KeptHistoryTest.itOutlivesAllTheControllersThatRecordedIt` and `aCopyThatIsInterruptedCountsForNothingAndIsMadeAgain`.

**Cost.** Each controller asks the others for their coverage once a minute. Copying a full fleet's week was not timed.
