# A commit took an extra sync wherever a log file ended

**Found by** `SlowSyncTest`, which failed after [the log gained its seals](bad-last-batch-passes-for-torn.md). A request took 1,596 ms where two syncs allow 1,550.

**Cause.** Before it began a new file, the log cut the last seal off the old one and synced that. All controllers log the same entries, so they reach the end of a file together, and no quicker one could stand in.

**A wrong guess.** The failing row changed with unrelated commits, so it looked like a limit that holds only for lucky seeds. A print of each write's length showed single writes of 1,010 ms, on disks that take at most 750.

**Fix.** A log with seals changes files between a batch and its seal, once another batch of that size would not fit. The old file then never holds a seal that could tear.
It may be dropped only when the new one has a durable batch, since a lone seal is not synced, and a log without files would start again at position 0.

**Cost.** A last batch that is larger than the one before it may grow its file, and so wait for the file system's journal. The format is the same.

**Tests.** `AppendLogTest.aWriteTakesOneSyncEvenWhereAFileEnds`, and `aLogWhoseRecordsAreAllDroppedKeepsItsPosition` for the rule on dropping. `SlowSyncTest` passes unchanged.
