# One log for all shards

**Problem.** A controller holds 13 Raft groups and commits thousands of entries a second. With a log each, every entry is a sync of
its own on each of three nodes, and each log needs a thread to block in. We did not build that; one shared log makes everything that
arrives during a sync share the next, at a cost in two places.

**Cutting.** A file can go only when no shard needs it. Each shard's snapshot file records the log position at which it was taken,
with the term and the entries not yet applied, and so stands for all of that shard's earlier records. Recovery is then one rule: skip a
shard's records before its position, and let each later one replace the tail from its first index. There are no truncation records. A
quiet shard is made to save a snapshot when it holds the log back.

I first planned to replay all records against the snapshot's index and term. That needs a rule for a received snapshot that conflicts
with the old log, and another for when the conflicting entry's file has been deleted. Positions need neither, provided that a follower
logs nothing while a received snapshot is being written. It drops messages for that moment, and is behind anyway.

**Damage.** One bad byte makes every shard doubtful, so all are set aside and copied from peers. Keeping the readable prefix would be
quicker, but would turn known damage into an old disk. Two old disks can lose entries silently; two empty ones only stop.

**Torn or flipped?** A batch is written only after the one before is durable. So unreadable bytes followed by an intact batch are
damage, and those followed by none are a torn write. [A seal](bugs/bad-last-batch-passes-for-torn.md) follows the last batch. The checksum covers the batch's offset, so that a batch inside a record's bytes
cannot pass for one. The format's version is in the file name, because a version byte in a torn header could read as anything.

## Zero-filling

A sync that grows a file must also commit the file system's journal. Filling the next file with zeros beforehand avoids that, and writes
every byte twice. `ReplicationBenchmark`, three alternating runs on a 32-core AMD EPYC virtual machine; the variant is commit 46edfdf
with the loop in `Segments.prepare` disabled (and the shorter wait of [the succession experiment](succession.md), which caused
elections in its first run).

| Commit latency, ms | Growing files | Zero-filled (kept) |
|---|---|---|
| 9,000 entries/s, median | 1.73, 1.31, 1.12 | 0.77, 0.69, 1.05 |
| 9,000 entries/s, p99 | 5.0, 3.1, 3.4 | 1.8, 1.5, 12.9 |
| 60 MB/s, median | 2.03, 1.70, 1.55 | 1.20, 0.98, 1.64 |
| 60 MB/s, p99 | 7.1, 6.6, 4.7 | 5.9, 5.4, 8.7 |

The median falls by about 0.5 ms in two runs of three. The third zero-filled run was slower in every phase, and its host was short of CPU,
though so was the second's. At 60 MB/s the p99 shows no gain. Files start at 64 KiB and double up to 8 MiB, so a quiet node, or a
simulated one, fills little.
