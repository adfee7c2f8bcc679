# A leader with a hung disk stops its shards

**Found by** the `replicas` tester and the `stalls` tester, both models (`hung-disk-stops-moving-shard.py`, `hung-controller-disk-stops-shards.py`).

**How it showed.** With one controller's disk frozen the cluster served on, with no alarm, and `safe-to-restart` approved the restart of another. After that restart, or as soon as a shard
began to move, the shards that the hung controller led took no budget until the disk came back.

**Cause.** A leader needs no disk of its own while two followers acknowledge. It does need it to count four voters, and to end a pledge to ignore a replica that was away. Its beats wait for no
disk, so the followers never reported a vacancy.

**Fix.** [`DiskWatch`](../a-disk-that-hangs.md). After 5 s the leader resigns and does not stand, its replicas count as not serving, which `safe-to-restart` already respects, and `disk_hung` rises.
I left the pledges alone: once the hung replica does not lead, whom it ignores no longer matters.

**Tests.** `DiskFaultTest.aLeaderWhoseDiskHangsGivesWaySoThatARestartedReplicaCounts` and `anIdleFollowerWhoseDiskHangsDoesNotCountAsServing`.

**Cost.** A shard that needs the hung disk still stops for about 5 s.
