# Two lost disks

## The problem

When two controllers came back with empty disks, every shard stopped for good, and `status` said that they waited for "an election". The stop is right: an empty replica has no vote,
because the third may lack entries that only the other two had. The message was false, and the only way on was a restore from a backup, which throws away a copy that is nearly or wholly up to date.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Let empty replicas vote once all three have answered | It is what recovery does, but unasked it loses acknowledged decisions in silence, and a disk that was only unmounted could have been brought back. |
| Rewrite the survivor's folder offline as a cluster of one, and add the others again | It needs a stop of the survivor, a shell on its machine and two changes of membership. In a larger cluster each shard has a different survivor. |
| Take a backup from the survivor, and restore it | A backup needs a quorum, and a restore stops the shards that are healthy too. |
| **Tell the empty replicas that they may vote** | An empty disk then counts as an old one, which the [start-up rule](../docs/internals/replication.md#the-start-up-rule) already handles: it votes for no log behind the survivor's. |

The permission is one flag in memory, and a restart forgets it. A replica takes it only while it is empty and has no leader. The command names no controller, since the start-up answers already say who has the longest log.

Each replica reports its own emptiness, and any controller adds those reports up. We considered having the survivor judge from its vacancy reports, as it knows the voters exactly,
but then a shard with no survivor would still have blamed an election. The same status covers one empty disk beside a controller that was declared gone.

## What is lost

A site that is ahead of the survivor gives its ledger back, as after a restore. On real processes, with a survivor that had been down for a budget and a channel change, both came back and no promise was broken.
What no site holds is lost: a budget that was still pending, and changes to the settings.

The survivor's directory file can be newer than its log of the directory, since any controller passes committed directories on. Every later edit would then have been refused for ever, as one that skips versions.
The leading keeper now writes the newer directory to its log.

## Limits

A survivor that was an isolated leader may hold records that were never committed. If it has at least as many for a site as the other two had sent there, the site is not seen to be ahead,
and the two ledgers differ under one version. We found that by reading and have not reproduced it.
