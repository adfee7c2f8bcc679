# A cut that SNMP shows takes 12 s where the rows have gaps

**Found by** the model tester `tester-wire-fixes`. It came with the search for new rows; 0.4.0 takes 7 to 8 s.

**How it shows.** On a device of 4,000 interfaces, numbered 512 apart, the loss of an uplink reached the budget after 12 s. With consecutive rows it took 0.7 s.

**Cause.** `SnmpGauge` blocks on `SnmpTable.findNewRows`, which asks after each run of known rows. With gaps that is a whole walk.

**Fix.** The search asks after the last 128 runs first, since devices add rows at the end. It goes through the others only if `ifNumber` counts more rows than it knows of, less those that have lost their name, or if the device gives no `ifNumber`.

Both leads fail alone. A bound on the time gives a false cut whenever a member moves into a gap that was not reached, which 0.4.0 got right. An unchanged count was [the evidence that failed before](bug-snmp-cut-waits-for-a-walk.md), where subscribers' interfaces come and go. Here the count decides only about the rest of a sparse table, after the rows that were added at its end have been found.

**Cost.** A table with up to 128 runs is searched whole, as before. In a sparser one, a member that moves into an early gap just as another interface goes gives a false partial cut until the next walk ends. A sparse device that hides `ifNumber`, or has rows without an `ifName`, is still searched whole.

**Tests.** `SnmpGaugeTest.aCutAmongSparseRowsDoesNotAskAfterEachOfThem` failed before the change. `aMemberThatMovesAmongSparseRowsIsNoCut` guards against the two leads' faults.
