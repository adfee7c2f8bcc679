# A revoked token took the master keys from a cut-off or restored controller

**Found by** the project's own records, in [the design of the lease](../token-lease.md).

**How it showed.** A token of a controller's key folder works there without a quorum, even if it was revoked elsewhere. It could take a backup, whose master keys outlast the partition. After a restore it could also grant itself a new token, and revoke the operator's, before any site had reported.

**Cause.** Some credential must work when nobody can confirm it, and the same one served for reading the status and for taking the cluster over.

**Fix.** Three calls would outlast a revocation: a backup, a grant and a revocation. For those the key folder vouches for nothing. The token must be confirmed, or come with a `Permit`, which is the time of day signed with the authority's key or that controller's own. Whoever has either can do anything already.
The command signs by itself when its profile lies beside such a key, so the manual's steps have not changed.
My first version missed a recovery, whose third copy may lack a revocation too. Any token then needs the permit until the sites have reported.

**Options that lost,** on reading.

- An earlier draft guarded only `--without-quorum`, with a new flag. After a restore the thief has a quorum, so that left the larger hole.
- A backup without the keys cannot check the sites' seals.
- `gone` and `recover` need no permit. A lone controller refuses the first, and the second does nothing unless two disks are empty. A key for them would only hinder whoever is on call.

**Why the rest has no fix.** Such a token still reads at a lone controller. Take two histories. In one the other controllers are dead, and the manual promises that the token reads the status. In the other they are cut off, and revoke it. The lone controller gets the same messages in both, so it answers alike.
The revocation could refuse to be confirmed instead, but then one dead controller would keep a stolen token alive at all of them. Its answer names the controllers that have not heard.
The same holds after a restore: the backup and the key folder are the same whether or not the token was revoked later, and with every site down the operator must still be able to declare a budget or give sites up. `restore --revoke` is how the operator tells the two apart.

**Tests.** `SettingsGateTest.oneThatItsKeyFolderHasGetsNoBackupThere`, in place of an expected failure that demanded the impossible part; `aLoneControllerVouchesForNothingThatRestsOnItsSettings` for wrong and old permits; and `RestoredClusterTest.aTokenThatWasRevokedAfterTheBackupStaysRevoked`. `tools/rechecks/revoked-token-takes-a-backup.py` shows it on real controllers.

**Cost.** A program that makes these three calls over HTTP is refused at those times. While one site stays away after a restore, that lasts until it is given up.
