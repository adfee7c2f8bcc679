# Without notes, a restarted forwarder joined a cut's tier on top of the old one

**Found by** the `signaller` tester, a model. It was a regression of [the notes](../flow-notes.md).

**How it showed.** After an upgrade from 0.6.0, or a reload of the firewall during the forwarder's outage, a cut from 2,600 to 2,000 kbit/s put 3,100 on the uplink for 2 s.

**Cause.** A group that was not noted as joined waited for room like a new one. So its room counted as free, though it was arriving, and a higher priority's new tier took that.

**Fix.** A missing note proves nothing. An inherited group counts as joined unless it is noted as left or awaited.

**Test.** `FlowNotesTest.withoutNotesAGroupThatStandsStillCountsAgainstACutsNewTier`, for a port's group and for a box's.
Both failed with the fix taken out.
