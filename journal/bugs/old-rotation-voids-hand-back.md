# Sites were not believed if 0.4.0 had retired the backup's ticket key

**Found by** the model tester `cluster`.

**How it showed.** A backup was taken, and the ticket key was rotated and retired under 0.4.0. After an upgrade, a restore of that backup took nothing back, parked a viewer, and brought the retired key back.

**Cause.** Sites' copies are sealed under live and retired keys, and 0.4.0 keeps no retired one. No seal was under a key of the backup.

**Fix.** A founder's key folder still has the cluster's first key. A controller whose settings lack it commits it as `founding_key`, before the loss and after. It seals like a retired key, and is believed only when those are.
It is not among them, since the lowest known number decides which keys count as retired long ago.
A key of the backup also counts as retired if a site has a later one and lacks it.

**What stays.** It needs a founder that still has its `ticket-keys.txt`, on both sides of the loss. No other secret is common to both.

**Test.** `OffersTest.sitesAreBelievedThoughAnEarlierReleaseRetiredTheBackupsKey`.
