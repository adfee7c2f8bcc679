# A controller holds the tokens on a lease

## The problem

A revoked token went on working in three ways, each shown by a script or an expected failure.

- At a cut-off controller it could read sites and viewers, take a backup with the master keys, and start a recovery.
- After a restore it worked until a site was in touch.
- After a restore it came back for good, if 500 other revocations had pushed its mark out of the sites' lists.

The controller [cannot tell a partition from the death of the others](bugs/revoked-token-at-cut-off-controller.md), and in the second case an operator needs those very calls. So some credential must work without a quorum. The mistake was to let every one work.

## The design

- **A lease.** A controller accepts a token only within 5 s of asking for a confirmation that it then got. It asks every 1.5 s, so a cut still waits for nothing. It asks nothing while it knows only its key folder's tokens.
- **A revocation outwaits the lease.** It is answered when every controller's vitals show the new revision, which takes up to a second, or else after 5.5 s. A dead controller thus delays it, and keeps no token alive.
- **The key folder vouches.** The founding tokens, and those of profiles in the controller's key folder, need no lease. Whoever can write there can do anything already.
- **A restored token waits for the sites,** unless it is named in `--keep`. If their list of revocations is full, it may have forgotten one, and every token that was not named is revoked.

## Options that lost

These lost on reading.

| Option | Why it lost |
|---|---|
| A lease of 30 s that the revocation does not wait for | The answer "revoked" would be wrong for 30 s. Waiting that long would outlast callers' timeouts. |
| No lease, and a confirmation for each call | Every cut by a granted token would wait for a commit, or for an election. |
| A rescue token that is derived from the controller's private key | It would spare no API token at all. But the console and every program that follows the manual would stop working without a quorum, and after a restore. |
| Restore only the tokens in `--keep` | `--keep` overrules the sites, so operators would name all their tokens and lose what the sites know. |
| Trust the first site that reports | It may have been cut off before the revocation. |
| Trust a full list that overlaps the backup's | A restored cluster sends its old marks to the sites, where they push newer ones out. A second restore would then see an overlap that proves nothing. |
| Serve `/metrics` without a lease | It is not needed for paging, since the rule for unserved shards also fires when its metric is absent. |

## Costs and what is left

- A token of the key folder that is revoked still works at a controller that cannot hear of it, and after a restore until one site is in touch. The answer names such controllers, and the operator can take it out of the folder.
- With granted tokens, each controller commits one empty entry every 1.5 s.
- In a cluster of more than three whose directory has no quorum, a granted token cannot declare a budget at a shard that has one.
- After a restore, one site that stays away keeps the granted tokens out until it is given up.
- A site that makes up 500 marks has a restored cluster revoke every token that was not kept. It can make none work.

## Tests

`SettingsGateTest` revokes a token behind an isolated controller's back, and then copies another's profile into its folder. `RestoredClusterTest.aTokenThatWasRevokedAfterTheBackupStaysRevoked` was an expected failure. Both fail without the lease.
`RestoredTokensTest` has the full list, in place of `RevokedTokensTest`, which demanded that a site never forget.
