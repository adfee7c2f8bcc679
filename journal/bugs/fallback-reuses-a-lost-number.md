# A fallback reused the number of a lost one

**Found by** the model tester `tester-site-fixes`, which saw it once.

**How it showed.** A standby made a fallback that the owner never heard of, and was lost with the forwarder's disk. The owner's next fallback had the same number, so a viewer ignored it and listened to a group that was not sent. Without an answer from the controllers that stood for good.

**Cause.** [The earlier fix](lost-fallback-number-reused.md) guarded records only, and let the site fall back meanwhile.

**Fix.** One doubt, `mayHaveLostFallback`, now bars records and fallbacks alike. The owner asks for the mend that ends it as soon as it has read the table, and no longer at the next record.

**The same mistake elsewhere.** The owner vouches for its table at the forwarder. A standby that had restarted believed that, and would have made the fallback in the owner's place 40 ms later. So the owner's word now carries its doubt (`may_lack_fallback`), which a later owner reads too.

**A wrong first try.** Barring every agent broke `aStandbyMakesOneOverATableThatTheOwnerHasSinceVouchedFor`: a plain restart of the forwarder would have left a site without fallbacks while the controllers had no quorum. The only standby, if it has run all along, knows all that the owner can have missed, so it is not barred. Numbering the new fallback higher does not work, since a fallback's records must follow the table's version, and the lost one may have had all 64.

**Cost.** After a restart of the forwarder, each site with a standby commits 65 records at once, and not with its next record. Until then its owner cannot fall back. A forwarder of 0.4.0 does not pass the doubt on.

**Tests.** `FallbackSafeguardsTest.noFallbackReusesTheNumberOfALostOneWhileNoControllerAnswers` and `theOwnerSkipsALostFallbacksNumbersAtOnceSoThatItsNextIsHeard`. We did not play it on real processes.
