# A dead tier's viewers were lowered though a higher tier fitted

**Found by** `SimulationTest`, in seed 10 of the mix `tiers`, once another fix had changed how that seed plays.

**How it showed.** A tier of 2,500 kbit/s died while a critical viewer of another channel had a claim. Its premium viewers fell to 800, with 2,920 of 8,000 in use, though 4,500 fitted.

**Cause.** A move up that takes a claim's room is barred, except for a viewer that would otherwise be worse off. That was judged against the score of the tier that it held, and a tier that is gone has the worst. So nobody counted as worse off.

**Fix.** A viewer whose tier is no longer an option is worse off on any lower one. Nor is it sent back to that tier afterwards. The same holds for a tier that is disabled or removed.

**Cost.** Such a viewer may be lowered again when the claim is met.

**Test.** `UnavailableTiersTest.aViewerWhoseTierDiesIsNotLoweredToKeepRoomForAClaim`.
