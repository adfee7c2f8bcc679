# A token that was granted on an old disk was revoked when a site returned

**Found by** a model tester, `restore-fixes3`, with `old-disk-revokes-new-token.py`. It came with 0dc242aa, the fix for [forgotten revocations](sites-forget-old-revocations.md), and was in no release.

**How it showed.** A token was granted and revoked. The lone controller came back on a disk from before both, and granted another token while the site was away. That token worked until the site's agent connected, and then got 401.

**Cause.** Tokens were numbered from a counter in the settings, and sites remembered the revoked numbers. An old disk takes the counter back, and nothing tells the controller so until a site reports. The fix's own journal entry had named this case as a limit. It was a loss of confirmed data, and should have stopped the fix.

**Fix.** 0dc242aa is undone. A revocation again names a token only by its mark, which comes from its hash, so no counter and no clock can make two tokens alike.

**Options that lost,** on reading; none was built.

- Numbers from the clock repeat when the clock is wrong, and leave gaps, so that they make no runs.
- Random numbers make no runs either. They are the marks that we have.
- Asking for both the number and the mark forgets as early as the marks do.
- Refusing grants until every site has reported would stop them after any restart while one site is away.
- A random prefix for each leader is sound, but it is a new saved format, and no tester was left to try it.

**Cost.** The older bug is open again: a restore brings a token back after 500 later revocations.

**Test.** `RestoredTokensTest.aTokenGrantedOnAnOldDiskIsNotTakenForALostOneThatWasRevoked`, which failed before the undoing. The tests of the runs went with them, and `RevokedTokensTest` is back as an expected failure.

**How it ended.** In 0.6.0 a site whose list is full [vouches for no token](../token-lease.md).
