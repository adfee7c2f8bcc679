# A cut to a share went by the backup's uplink

**Found by** the `keeper` tester, a model (keeper-13).

**How it showed.** An uplink had gone from 100 to 20 Mbit/s after the backup. Before the site reported, a cut to a half became 50, and so cut nothing.

**Fix.** A share or a total is refused for a site whose entry is in doubt. A rate still works, and so do the call's other sites. Marking the answer would have left the wrong figure in force.

**Test.** `RestoredClusterTest.nothingPassesForKnownThatAnUnreportedSiteMayContradict`.

**What stays.** A region still has the backup's sites until they report, and the other sites' parts of a total are weighed against the backup's uplink. The answer lists each site and figure.
