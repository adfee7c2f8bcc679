# A revoked token gives up the site that knows of its revocation (open)

**Found by** the `centre` tester, a model, with `revoked-token-gives-the-site-up.py`.

**How it showed.** After a restore, the site that knew of the revocation was away, and one that had missed it had reported. The key folder's revoked token ran `config apply --give-up-unreported`. With no key, it then took a backup and granted an operator's token, which still worked after the site had reported.

**Cause.** `RestoredTokens.haveReported` counts given-up sites as reported, and giving up is not in `Endpoints.outlastsRevocation`. So `93368a99` is incomplete.

**Not fixed.** No fix was tried, for lack of time. The lead is to demand a key for giving up. Client and server decide that by the endpoint alone, so listing this one would also demand a key for changes that give nothing up.

**Test.** `RestoredTokensTest.aTokenCannotEndTheDoubtAboutItselfByGivingASiteUp` is expected to fail. It shows the cause in the settings, after a recovery, where no timer is involved. A fix in the server needs a test of the refused call in its place.
