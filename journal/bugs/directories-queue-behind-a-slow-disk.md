# Directories queued without bound behind a slow disk

**Found by** the `replicas` tester, a model, as a lead from reading the code. It has not been shown on a running cluster.

**Cause.** Every version of the directory, with up to 7 MiB of settings, was queued to be written in full. A controller [whose disk hangs](../a-disk-that-hangs.md) keeps running, so a program that changes overrides would have filled its memory.

**Fix.** A version that still waits for the disk is replaced by the next. Whoever waits for "everything asked for so far" still gets it, since the write that is ahead of it in the queue takes the newest.

**Test.** `DiskFaultTest.aSlowDiskSkipsTheDirectoriesThatItHasNoTimeFor`. There is no cost.

The same tester's lead about an append of over 64 MiB is no bug: `Messages.encode` ends an append at 512 KiB.
