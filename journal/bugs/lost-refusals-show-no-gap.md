# Refusals that a cut-off site could not keep showed no gap

**Found by** a model that read the documents and the sources.

**How it showed.** An agent keeps its last 1,024 refusals. After a longer cut-off the report counted too few, and called itself complete.

**Fix.** [The log](stream-repeats-an-alarm.md) has the number of the last refusal, so every replica sees when some are skipped. The minute in which they would have been counted, which is that of the site's return, is then a gap of that shard.

**What stays.** The bound is a limit of size, which the manual states. A cut-off can last any time, so any bound can be passed. An agent that dies while it is cut off also takes its refusals along, and only the alarm `site_cut_off` tells of that time.

The same report said that the history is in no backup. A backup is one secret file of at most 256 MiB, and the history is up to 50 GiB of files that never change, on three disks. Any tool can copy those, and the receipts show if it has missed one. The manual says so.

**Tests.** `LoggedNewsTest.refusalsThatNeverCameAreSaidToBeMissed` and `RecordedEventsTest.refusalsThatTheAgentCouldNotKeepAreAGapOfItsShard`.
