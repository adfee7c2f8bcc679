# One site can have a restored cluster revoke its tokens

**Found by** the project's own records. It is open.

**How it showed.** On reading: an agent that hands back 500 made-up marks has every token outside `--keep` revoked. It can make none work.

**Cause.** A full list may have forgotten a revocation, and marks bear no proof that a controller made them.

**Fix.** None was built. Two were weighed.

- A secret mark that controllers add once their list overflows misses a list that overflows at a site, which merges the marks of several histories. A revoked token could then return, which is worse.
- Marks with a few bits of a MAC, under a secret that every backup holds, would let only genuine ones count. That looks sound, but needs a rule for released marks and backups. `LostSettings` must then also bound the marks by site, since 10,000 invented ones push out the true ones, and today only this bug makes that harmless.

**Test.** `RestoredTokensTest.marksThatASiteMadeUpRevokeNoToken` is an expected failure.
