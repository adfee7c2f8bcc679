# A restore revives a token that was revoked over 500 revocations ago

**Found by** the project's own records. It is open. A fix was built and undone.

**How it would show.** A backup holds a token. That token is revoked, and so are 500 others after it. The backup is restored, and the token works again. `restore` lists every token that it brings back, and `--revoke` leaves one out.

**Cause.** The marks of revoked tokens travel with every site's keys, so their number is bounded.

**What was built** (0dc242aa). Tokens were numbered in the order of their grants, and a generation numbered on from its own number. At most 200 are live, so all that were ever revoked made about as many runs of numbers. Sites kept up to 450 runs in their sealed settings, and a hand-back added them to the controllers'. A restored token stayed revoked after 2,000 later revocations.

**Why it was undone.** A controller on an old disk gave a new token a lost token's number, and the returning site [revoked it](old-disk-revokes-new-token.md). That loses a confirmed grant after one ordinary fault, while this bug takes a restore and 500 revocations. The tester also read that the lowest numbers were dropped first past 450 runs, so the memory still had a bound.

**What is left to try.** Runs could be counted under a random prefix that each leader draws, so that no number is given twice. But every term that grants a token then costs a run, and the bound comes back.
Sites could keep the marks of the *live* tokens, of which there are at most 200, with the version of that list. A restored token that a later list lacks was revoked. But an operator who restores too old a backup and then the right one would lose every token between the two. Or a full list that lacks the backup's newest mark could revoke every token but those of `--keep`, which would lock out an operator who has named none.

**A last look,** on reading; nothing was built. The rule was that no fix may revoke a token that the operator did not.

- With marks alone, no fix is possible. They are random, so a note of bounded size cannot tell ever more revoked ones from live ones. Once it has forgotten a token, two histories give the restored cluster the same input: the token was revoked long ago, or it was granted where this site never heard of it.
- A floor by creation time guesses between those two. It takes a restored token for revoked if it is older than the newest forgotten one and is missing from the site's list of live tokens. That also hits a token granted under a clock that was behind while the site was away, and one granted during a roll-back to 0.4.0, which neither dates tokens nor keeps such a list.
- Runs under a random prefix for each leader never guess, and are the only sound idea that we have. They move the bound from 500 revocations to some hundreds of terms with grants, and do nothing for the unnumbered tokens of 0.4.0. They change the settings, the sealed note and the hand-back, and would leave the bug open, so we did not risk them just before a release.

**Test.** `RevokedTokensTest`, which is expected to fail.
