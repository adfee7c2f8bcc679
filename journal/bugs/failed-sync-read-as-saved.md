# Bytes whose sync had failed were read back as saved

**Found in** the project's own records, as a known issue from [reading the libraries' contracts](../library-contracts.md). Nobody had seen it on a real disk.

**Cause.** When a sync fails, Linux marks the pages clean and keeps them in its cache. The node stops, is started again without a reboot, reads its last batch from the cache, and syncs, which
succeeds and writes nothing. It then acknowledges that batch and appends after it. The next power loss leaves a hole in the middle of the log.

**Fix.** A batch is written only once the one before it is durable, so only the last can be in that state. Recovery writes that batch again, over itself, before its sync. A torn write of the same bytes
harms nothing. Snapshots need no such step, since one whose sync failed is never renamed. The forwarder's reopening of its log goes through the same code.

I thought of reading past the cache with `O_DIRECT`. That needs aligned buffers, fails on some file systems, and would drop a batch that can as well be kept.

**Test.** `FailedSyncTest`, with a disk that forgets dirty bytes as Linux does. Without the fix the log is found damaged after the power loss. It has not been shown on a real failing device.

**Cost.** One more write of up to 8 MiB at each start.
