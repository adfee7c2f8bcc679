# After a restore, a late copy of a numbered call undid a newer one

**Found by** the `keeper` tester, a model (keeper-5).

**How it showed.** The turn 1.1 had declared 90 Mbit/s, and 1.2 had cut to 3. After a restore, a repeat of the first raised the site again. A repeat of an override's older `sequence` likewise undid a revocation.

**Cause.** A restored log gives out the same turns again, and a cut under such a turn must beat whatever the site holds. So it could not tell the two apart. Overrides' numbers are only in the controllers' settings.

**Fix, for turns.** A turn names its generation, once there is one, and a turn of an earlier one is refused. Programs copy it as text, so they need no change.

**Test.** `RestoredClusterTest.nothingPassesForKnownThatAnUnreportedSiteMayContradict`.

**Fix, for overrides.** A site keeps the numbers of its last eight numbered calls with its sealed settings, and hands them back. Until it has, a numbered call gets 503. One with a turn or with neither still works. The tests are `OverrideOrderTest` and `OffersTest.theNumbersOfTheNewestRulingsComeBackWithThem`.

**An option that lost.** One highest number for each token and site would refuse a program that counts for each viewer.

**Cost.** Up to 200 bytes of the settings for each site. A copy that comes after a restore *and* after eight further calls at its site still counts as new, as one does after 10,000 without a restore. The manual states that bound.
