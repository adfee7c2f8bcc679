# A change of the network after a restore can lose later channels, sites and devices

**Found by** the model tester `tester-restore-fixes`. It was not run on 0.4.0. It is open, and no fix has been tried.

**How it shows.** A network is applied after a restore, before a site has reported. What that site would have handed back is then lost in four cases, and its viewers are parked. Its agent hears a controller before its forwarder; the backup's ticket key is retired; the controllers are restored a second time; or what it holds is a device. Once a channel was also missing after a recovery, which is not traced.

**Cause.** The first change ends the time in which sites may hand things back, and the exception for channels covers only the plainest path. `KeptCatalog` drops the forwarder's catalog as older. `Seals` accepts retired keys only until that change. `Generations` does not carry the exception into the next generation. `LostChannels` knows no devices.

**What to try.** These need one design, not four exceptions: what a site may hand back should depend on whether it has reported, and not on whether the operator has acted.

**Test.** `tools/known-bugs/restore/late-forwarder-loses-channel.py` and `tools/known-bugs/restore/added-site-stays-lost-after-apply.py` and `tools/known-bugs/restore/retired-key-voids-later-channel.py` and `tools/known-bugs/restore/second-loss-drops-channel.py` and `tools/known-bugs/restore/apply-after-restore-parks-later-device.py`, which are expected to fail.
