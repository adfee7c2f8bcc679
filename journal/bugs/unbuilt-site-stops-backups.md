# After `init`, a site without an agent stopped programs' backups

**Found by** the `centre` tester, a model (`unbuilt-site-stops-backups.py`). It was new with `ca9e5f00`.

**How it showed.** The controllers were made anew with `init`, and one site had never had an agent. A token that was granted afterwards got 401 for a backup and for a revocation. The commands still work, since they sign with a key.

**Cause.** `RestoredTokens.isInDoubt` doubts every token until all sites have reported after a recovery, and a site that is ahead of an `init` counts as one. No site can know a later token as revoked, so it need not be doubted.

**Fix.** A token [notes the generation in which it is beyond doubt](revoked-token-gives-the-site-up.md), and a new one is so from its grant. That mends the same after a recovery. Besides, [`init` no longer takes over any site](../one-cluster-one-name.md).

**Test.** `RestoredTokensTest.afterARecoveryEveryTokenIsInDoubtUntilTheSitesHaveReported` now grants one meanwhile.
