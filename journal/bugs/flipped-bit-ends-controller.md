# A flipped bit in a history file ended the controller

**Found by** the `history` tester, a model.

**How it showed.** One bit in the block size of a delta-coded page made `why --at` abort the process with a corrupted heap.

**Cause.** Files had no checksum, and DuckDB decoded them inside the controller.

**Fix.** A file's name ends in its CRC-32C, which is checked before every question and merge. Files of 0.6.0 are rewritten by another process. [The design](../history-under-faults.md) has the reasons.

**Test.** `HistoryFilesTest.theFilesOfTheLastReleaseOpenAndThoseThatCrashTheDecoderAreSetAside` uses a file that 0.6.0 wrote.

**Cost.** A question reads each file that it opens whole.
