# A restore revived a token that was revoked over 500 revocations ago

**Found by** the project's own records.

**How it showed.** A backup held a token. That token was revoked, and so were 500 others after it. The backup was restored, and the token worked again.

**Cause.** The marks of revoked tokens travel with every site's keys, so their number is bounded. They are random, and so cannot be compressed.

**Fix.** Tokens are numbered in the order of their grants, and a generation numbers on from its own number. At most 200 are live, so all that were ever revoked make about as many runs of numbers (`TokenRuns`).
Sites keep the runs in their sealed settings, and a hand-back adds them to ours. A founder's token, one of 0.4.0 and one that a restore has kept take a number from their mark. The marks stay, since 0.4.0 hands back nothing else.

**An option that lost,** on reading: sites keep the marks of the *live* tokens, and a restored token that a later list lacks is revoked. An operator who restores too old a backup and then the right one would lose every token between the two, though nobody revoked them.

**Cost and limits.** A site's note grows by a few bytes, and by 3 KiB at the most. It holds 450 runs. A revocation that 0.4.0 made has only its mark.
If the controllers lose history unnoticed, a token that is granted before any site has shown the loss may get a lost token's number. If that one was revoked, the new one is too, with an entry in the audit trail.

**Tests.** `RestoredTokensTest.aTokenStaysRevokedHoweverManyWereRevokedAfterIt` and `OffersTest.theNumbersOfRevokedTokensAreCommitted`. They replace `RevokedTokensTest`, which asked the list of marks itself never to forget.
