# After a quick restore, a revoked token worked for up to 30 s

**Found by** the `operator` tester, a model.

**How it showed.** A revoked operator token was accepted for 14 to 28 s after every site's ledger had been adopted.

**Cause.** The marks of revoked tokens travel in a claim, which an owner repeats only every 30 s.

**Fix.** An owner claims again as soon as a link to a controller opens. The controller takes the marks off the link, so they no longer wait for a shard or a sweep of the fleet. It costs one small message for each site and new link.

**Test.** `RestartsTest.anOwnerHandsBackWhatItKeepsAsSoonAsALinkOpens`. The script measured 0.0 s.
