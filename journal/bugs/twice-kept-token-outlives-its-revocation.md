# A token that was kept twice outlived its revocation

**Found by** the `keeper` tester, a model.

**How it showed.** Two restores kept a token, with a backup between them. It was then revoked, and a third restore brought it back.

**Cause.** [Each keeping gives the token a new mark](later-restore-revokes-kept-token.md), from its time. A revocation sent out the first mark and the present one, and the backup had the one between.

**Fix.** The time of the last keeping goes into the sites' list too. A restored token is revoked if the list has its mark for any later time that it finds there. The mark still needs the token's hash, so no site can make one up. A token in `--keep` is spared this, whatever the clocks said.

Keeping a list of the token's earlier times lost on reading. If both restores were from the first backup, the second knows nothing of the first one's time.

**What is left.** In that same case the order rests on the clock. If it was set back past the first restore, the token returns.

**Test.** `RestoredTokensTest.aTokenThatWasKeptTwiceAndThenRevokedDoesNotReturnFromTheBackupBetween`.
