# A token that one restore kept was revoked by the next

**Found by** the `operator` tester, a model.

**How it showed.** After `restore --keep operator` and a new backup, the next restore revoked the only operator token.

**Cause.** Sites keep a revoked token's mark for good, and nothing recorded that the token had been kept.

**Fix.** The restored cluster gives a kept token a new mark, from the time of day. Revoking it again sends out both marks, so an older backup does not bring it back either.

**Test.** `RestoredTokensTest.aTokenThatOneRestoreKeptOutlastsTheNextUnlessItIsRevokedAgain`.

A list of kept marks in the settings, as proposed, would have spared a token that was kept, backed up and then revoked again.
