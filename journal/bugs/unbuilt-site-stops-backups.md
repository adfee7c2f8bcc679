# After `init`, a site without an agent stopped programs' backups

**Found by** the `centre` tester, a model (`unbuilt-site-stops-backups.py`). **It is open**, and new with `ca9e5f00`.

**How it showed.** The controllers were made anew with `init`, and one site had never had an agent. A token that was granted afterwards got 401 for a backup and for a revocation. The commands still work, since they sign with a key.

**Cause.** `RestoredTokens.isInDoubt` doubts every token until all sites have reported after a recovery, and a site that is ahead of an `init` counts as one. No site can know a later token as revoked, so it need not be doubted.

**Test.** None yet, and we tried no fix. It was found too late.
