# A restore put a site's old uplink back

**Found by** the `operator` tester, a model.

**How it showed.** A site's uplink grew from 5 to 100 Mbit/s after the backup. The restore capped it at 5 again, and parked two of four viewers.

**Cause.** Sites were never sent their entry in the network, so the adopted ledger was replanned under the backup's.

**Fix.** Each site keeps its entry, sealed, with the version at which it last changed, and hands it back before its ledger is adopted. An operator's change since the loss wins only at the sites that it touched. See [the design](../generations.md).

**Test.** `OffersTest.aSiteHandsBackItsUplinkAndOneThatWasAddedHandsBackItself` and `anOperatorsLaterChangeCountsOnlyForTheSitesThatItTouched`.

The tester proposed to keep the ledger's own base budget. The configuration, previews and the next backup would then have disagreed with the site. If the lost controllers ran 0.4.0, the sites have no entry to hand back, and the backup's still counts.
