# A stale standby handed back a withdrawn reading

**Found by** the model tester `tester-site-fixes`. [The hand-back of readings](lost-disk-drops-stopped-monitors-reading.md) caused it.

**How it showed.** A stopped monitor's 3,000 kbit/s was withdrawn while the standby could not reach the forwarder. The forwarder returned with an empty disk, and the standby reached it first. The owner, of 0.4.0, restored the right table, but the withdrawn reading was committed again and stayed.

**Cause.** The forwarder took any restored table to be no newer than the readings that it had been handed. Here the readings were the standby's and the table was the owner's, which hands nothing back.

**Fix.** The forwarder keeps the version of the table that came with the readings. A later table ends every inherited reading but its own, as it does with those of an old disk.

**Cost.** If that later table comes from an agent of 0.4.0, a stopped monitor's reading that is not the lowest is dropped, as in that release.

**Test.** `LinkReadingsTest.aStaleHandBackGivesWayToALaterTable`.
