# A cut that SNMP shows takes 12 s where the rows have gaps

**Found by** the model tester `tester-wire-fixes`. It came with the search for new rows; 0.4.0 takes 7 to 8 s. It is open: a fix was landed, and undone.

**How it shows.** On a device of 4,000 interfaces, numbered 512 apart, the loss of an uplink reached the budget after 12 s. With consecutive rows it took 0.7 s.

**Cause.** `SnmpGauge` blocks on `SnmpTable.findNewRows`, which asks after each run of known rows. With gaps that is a whole walk.

**The fix that failed** (bf2953fc). The search asked after the last 128 runs first, since devices add rows at the end. It went through the others only if `ifNumber` counted more rows than it knew of. Any interface that had gone since the last walk upset that count, and [a member that had moved then gave a false cut](bug-snmp-move-among-sparse-rows-is-a-cut.md). A count was also [the evidence that failed before](bug-snmp-cut-waits-for-a-walk.md). A bound on the time fails too: it gives a false cut whenever a member moves into a gap that was not reached, which 0.4.0 got right.

**What to try.** The search shares the device with a walk that has just begun. Waiting for that walk alone where the rows are sparse should bring back the 7 to 8 s of 0.4.0. To do better takes evidence that no row has come, such as `ifTableLastChange`, which helps only on a device where nothing comes or goes.

**Tests.** `SnmpGaugeTest.aCutAmongSparseRowsDoesNotAskAfterEachOfThem` and `tools/known-bugs/bridge/snmp-cut-waits-where-rows-are-sparse.py` are expected to fail. `aMemberThatMovesAmongSparseRowsIsNoCut` guards against the faults of these fixes.
