# A forwarder with a hung disk freezes its sites unseen

**Found by** the `stalls` tester, a model.

**How it showed.** A site went on sending 23.4 Mbit/s on a link of 10, a join got no answer in 45 s, and `status` said "No alarms".

**Cause.** Every install waited for its sync without a limit, and only an exception led to delivery from memory.

**Fix.** [`DiskWatch`](../a-disk-that-hangs.md) fails the table's log after 5 s. The retry already ran through the two loops that touch the disk, so it waits by itself for the hung write to end.

**Test.** `ForwarderDiskTest.behindAHungDiskItGoesOnFromMemoryAndSavesAgainWhenTheDiskAnswers`.

**Cost.** The first install after the hang still waits 5 s.
