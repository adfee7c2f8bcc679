# A moved site's old agent kept the new one from opening it after a restore

**Found by** the `steward` tester, a model (steward-1).

**How it showed.** The site stayed unreported, though every node was up. It took an old agent that still ran, and any change of the site's keys since the move.

**Cause.** A claim waits while its site has an offer that the settings have yet to take in, and `LostSettings` remembered one settled offer for each site. The two agents' offers displaced each other, so each claim brought news and was dropped for it.

**Fix.** `SettledOffers` remembers the hashes of a site's last 16. Ignoring only agents that have moved away would have left the same for any other pair.

**Test.** `LostSettingsTest.twoAgentsThatRepeatDifferentOffersHoldUpNoClaim`.
