# A cut that SNMP shows takes 12 s where the rows have gaps

**Found by** the model tester `tester-wire-fixes`. It came with the search for new rows; 0.4.0 takes 7 to 8 s. It is open, and no fix has been tried.

**How it shows.** On a device of 4,000 interfaces, numbered 512 apart, the loss of an uplink reached the budget after 12 s. With consecutive rows it took 0.7 s.

**Cause.** `SnmpGauge` blocks on `SnmpTable.findNewRows`, which asks after each run of known rows. With gaps that is a whole walk.

**What to try.** Bound the search to some 300 ms, report, and let the walk correct it. Or skip the search while the changed row bears its name and the table's count is unchanged.

**Test.** `tools/known-bugs/bridge/snmp-cut-waits-where-rows-are-sparse.py`, which is expected to fail.
