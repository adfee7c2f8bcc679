# A move whose confirmation was lost started no hold-down

**Found by** the `record` tester, a model, in a random run on 0.7.0.

**How it showed.** For 4 s nothing from the forwarder reached the site's only agent. Viewers that were lowered for their own links meanwhile were raised after 4 to 8 s, in place of 12.

**Cause.** An agent starts no hold-down from a table that may be an old disk's. `TableCopy` marked its first table so, and an owner never cleared the mark. It was excused only while the table was the last that the owner had sent, which is not so with an install unconfirmed.

**The fix.** A ledger that an owner has seen delivered no longer counts as coming from a disk.

**Test.** `ReopeningTest.aMoveWhoseConfirmationWasLostStartsItsHoldDown`, which fails without the fix.
