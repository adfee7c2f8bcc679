# A bad byte in a log's last batch passed for a torn write

**Found by** the project's own records.

**How it showed.** A lone controller confirmed a budget and was killed. With one bit of its last batch flipped, it started without the budget and said nothing. In a cluster the same made a damaged disk count as an old one.

**Cause.** Damage is told from a torn write by an intact batch after it, and the last has none.

**Fix.** After each sync, and before anything is confirmed, a controller's `Segments` writes an empty batch behind the last. It is not synced, and the next batch overwrites it. The format is the same, so 0.4.0 reads such a log.

Leaving each seal in place lost on reading: a power loss could keep the next batch and not the seal before it, which would read as damage. For the same reason a file's last batch has [its seal in the next file](seal-doubles-a-commit.md).
A second sync for every commit would close the last gap, at twice the time.

The forwarder's log was sealed too at first. But it ends in a register by which its tables are salvaged, and a bad byte in a sealed register would have cost them all. It keeps its own way.

**What stays.** If a power loss takes the seal, and that very batch is damaged too, the bytes are those of a torn write. `DiskWatch` syncs the seal of a controller's idle log.

**Cost.** One more write of 20 bytes for each batch. A lone controller with such damage now refuses to start, as with any other.

**Tests.** `AppendLogTest.aBadByteInTheLastConfirmedWriteIsDamage`. `damageIsReportedOrCostsNothing` no longer allows the last write to be lost. `FailedSyncTest` writes one more record first, so that the sync which fails is still a batch's.

`AppendLogTest.aBadByteInTheLastConfirmedWriteIsDamageAfterAPowerLoss` shows what stays, and is expected to fail.
