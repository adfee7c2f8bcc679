# A restore lost newer channels and sites

**Found by** the project's own records, and shown on real processes by the `upkeep` tester, a model.

**How it showed.** If every agent had restarted during the loss, viewers of a channel that was newer than the backup were parked. A site that was newer than the backup was unknown to the restored cluster, and its viewers' requests stayed pending.

**Cause.** Agents kept the catalog only in memory, and were never sent their sites' entries.

**Fix.** An agent has its forwarder save the sealed catalog, in a file `catalog` beside the tables. On connecting it names the version that it has, and is sent the forwarder's only if that is newer.
The forwarder does not read it. A site's own entry is in its note; see [the design](../generations.md). It costs each forwarder one write of the catalog, up to 3 MiB, for each change of the configuration, on a thread of its own.

**Test.** `RestoreTest.whatChangedSinceTheBackupComesBackThoughEveryNodeOfTheSitesHasRestarted`, and `OffersTest.aSiteHandsBackItsUplinkAndOneThatWasAddedHandsBackItself`. The `restore` mix now demands the catalog back in every seed.

[An earlier design](../restoring-the-catalog.md) rejected the forwarder's disk because a site's note takes only 64 KiB. One file for the whole forwarder has no such limit.
I first thought of adopting such a ledger without replanning it, but its first cut would have had no ladder to go by.
