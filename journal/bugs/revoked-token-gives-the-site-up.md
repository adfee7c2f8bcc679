# A revoked token gives up the site that knows of its revocation

**Found by** the `centre` tester, a model, with `revoked-token-gives-the-site-up.py`.

**How it showed.** After a restore, the site that knew of the revocation was away, and one that had missed it had reported. The key folder's revoked token ran `config apply --give-up-unreported`. With no key, it then took a backup and granted an operator's token, which still worked after the site had reported.

**Cause.** `RestoredTokens.haveReported` counts given-up sites as reported, and giving up is not in `Endpoints.outlastsRevocation`. So `93368a99` is incomplete.

**Fix.** Whether a token works and whether it is beyond doubt are now two facts. Each token has `sure_in`, the last generation in which no site could know it as revoked. It is set by a grant, by `--keep`, or 2 s after the last site has really been heard. Giving up lets tokens work, and ends no doubt. One rule serves restores and recoveries.

**The same mistake elsewhere.** After a recovery the doubt ended in the very commit that heard the last site, up to 200 ms before that site's revocations were committed. And it began only with the generation, a moment after the quorum was back. A thief who polls could have taken a backup in either gap. Both are closed; I found them by reading, and only the first has a test.

**An option that lost.** Demanding a key for giving up would still free the revoked token once an honest operator gave the site up. It would also keep whoever is on call from changing the network.

**Cost.** While a site stays away for good, a program needs a new token to take backups without a key.

**Test.** `RestoredTokensTest.aTokenCannotEndTheDoubtAboutItselfByGivingASiteUp` was the expected failure.
