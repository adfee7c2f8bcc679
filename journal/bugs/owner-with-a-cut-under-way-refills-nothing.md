# A cut-off owner with a cut under way did not refill its forwarder

**Found by** a model tester, in the part `lone` of the independent check, which waited 90 s for a table. 0.7.0 has the same code.

**Cause.** An agent refills a table that is above a declared budget only if the table is its own, since a standby may have missed the cut. It took a table for its own only if that was the last thing that it had sent.
With one install unconfirmed, an owner therefore refused, and a forwarder with an old disk delivered nothing until the controllers were back.

**Fix.** The last table that the forwarder confirmed to it counts too. A budget is in force only once its cut is confirmed, so that table breaks none that this owner knows to be.

**Test.** `OldForwarderDiskTest.aCutOffOwnerRefillsItsTableThoughACutWasOnItsWayToTheForwarder`.
