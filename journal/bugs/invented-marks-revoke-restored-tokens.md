# One site could have a restored cluster revoke its tokens

**Found by** the project's own records.

**How it showed.** On reading: an agent that handed back 500 made-up marks had every token outside `--keep` revoked. It could make none work.

**Cause.** A full list may have forgotten a revocation, and nothing proved that controllers had filled it.

**Fix.** The settings that a site keeps under seal now say how many marks it can have been sent. A restored cluster takes the highest such count from the sites that it awaits, and a full list counts only if that is 500 too.
A site merges the lists of several histories, so the count is that of the earlier generations plus the present list. Releases up to 0.6.0 seal no count, but each mark raised the version of the keys, which they do seal.

The controllers also kept only the last 10,000 marks that they had heard. That was harmless while a full list revoked everything, and would now have let a liar bring a revoked token back. So none is dropped, and each agent may add 10,000.

**Options that lost,** on reading.

- A sealed flag for a full list misses one that overflows only at the site.
- The count alone would revoke wrongly, since it counts a mark again in each generation.
- A MAC in each mark cannot tell an honest list with released marks from a forged one.

**What is left.** The count is an upper bound. Where it reaches 500 with fewer true marks, a made-up list still counts. That takes hundreds of revocations and an earlier loss, or a copy that 0.6.0 sealed after a loss or after 500 changes of keys and sites. Erring the other way would revive a token.

**Tests.** `RestoredTokensTest.marksThatASiteMadeUpRevokeNoToken` was the expected failure. `OffersTest` has the count over three histories and from an earlier release, and `HeardTokenMarksTest` the crowding. On real processes only the honest side was played: a token stayed revoked after 505 later revocations and a restore.
