# A restore undid an uplink that a controller of 0.4.0 had changed

**Found by** the model tester `cluster`.

**How it showed.** During a rolling upgrade, the last controller of 0.4.0 took a network with a larger uplink. A later restore of the earlier backup went back to the old uplink, and parked a viewer.

**Cause.** Only the controller that takes a change dates the sites' entries, and 0.4.0 does not. The site's copy was then no newer than the backup's.

**Fix.** The settings say which version of the configuration was last dated. Any controller that sees another dates every entry with the present version, which also sends the sites their copies. A restore does the same to a backup of 0.4.0.

**Cost.** One change of the settings after an upgrade, and after each network that 0.4.0 applies.

**Test.** `OffersTest.anEntryThatAnEarlierReleaseChangedIsHandedBackToo`.
