# A record reused the number of a lost fallback

**Found by** the `fallback` mix. A new agent has long skipped such numbers, so the entry stood as a doubt. We looked for an agent that trusts its table and can still have missed a fallback, and found one.

**How it showed.** The owner is out of touch with the forwarder and the viewers for a moment, so the standby makes a fallback and tells them. The standby and the forwarder's disk are then lost. The owner puts its table back, and the next record has the fallback's number. The viewer ignores it, and listens to a group that is no longer delivered.

**Cause.** An owner took itself for the witness of all that its forwarder had delivered, though a standby may fall back without it. It notices a viewer's number only if that is above its own.

**Fix.** If the site has had a second agent, an owner that finds its forwarder restarted asks for a mend before it installs the next record. The question skips every number that a fallback can use, and the leader numbers anew whoever got one of them. The table still counts as witnessed, so nobody is lowered and the site may fall back meanwhile.

**Cost.** At a site with a standby, the first record after each restart of the forwarder takes one more commit, of 65 records. A leader of 0.4.0 skips the numbers too, but does not renumber a viewer that kept its tier.

**Tests.** `FallbackSafeguardsTest.aRecordDoesNotReuseTheNumberOfAStandbysFallbackThatTheOwnerNeverHeardOf` and `MendTest.anOwnerThatMayHaveMissedAFallbackGetsNoNumberThatItCouldHaveUsed`.
