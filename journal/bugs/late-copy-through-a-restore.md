# After a restore, a late copy of a numbered call undid a newer one

**Found by** the `keeper` tester, a model (keeper-5).

**How it showed.** The turn 1.1 had declared 90 Mbit/s, and 1.2 had cut to 3. After a restore, a repeat of the first raised the site again. A repeat of an override's older `sequence` likewise undid a revocation.

**Cause.** A restored log gives out the same turns again, and a cut under such a turn must beat whatever the site holds. So it could not tell the two apart. Overrides' numbers are only in the controllers' settings.

**Fix, for turns.** A turn names its generation, once there is one, and a turn of an earlier one is refused. Programs copy it as text, so they need no change.

**Test.** `RestoredClusterTest.nothingPassesForKnownThatAnUnreportedSiteMayContradict`.

**Open.** The overrides' half.
