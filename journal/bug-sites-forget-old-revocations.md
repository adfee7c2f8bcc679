# A restore revives a token that was revoked over 500 revocations ago

**Found by** the project's own records. It is open, and no fix has been built.

**How it would show.** A backup holds a token. That token is revoked, and so are 500 others after it. The backup is restored, and the token works again. `restore` lists every token that it brings back, and `--revoke` leaves one out.

**Cause.** The marks of revoked tokens travel with every site's keys, so their number is bounded.

**What is left to try.** Sites could keep the marks of the *live* tokens, of which there are at most 200, with the version of that list. A restored token that a later list lacks was revoked. Or a full list that lacks the backup's newest mark could revoke every token but those of `--keep`, which would lock out an operator who has named none.

**Test.** `RevokedTokensTest`, which is expected to fail.
