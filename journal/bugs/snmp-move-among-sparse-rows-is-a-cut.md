# An uplink that moved among sparse SNMP rows counted as cut

**Found by** the model tester `wire-fixes3`. It came with [the shorter search for new rows](snmp-cut-waits-where-rows-are-sparse.md), and was in no release.

**How it showed.** On a device of 3,000 sparse rows where subscribers' interfaces come and go, one of two uplinks got a new index in an early gap. The budget was halved for 11 s, with both uplinks up.

**Cause.** The search skipped the early gaps if `ifNumber` counted no more rows than it knew of. It still knew of every row that had gone since the last walk, and each of those hid a new one. We had thought that the two changes must come at the same moment.

**Fix.** The shorter search is undone, and every gap is searched again. The count cannot be mended, since learning which rows have gone takes a walk.

**Cost.** A true cut at such a device again took about 12 s to count, and [now takes 9 s](snmp-cut-waits-where-rows-are-sparse.md). We judged that better than a false one.

**Test.** The last two cases of `SnmpGaugeTest.aMemberThatMovesAmongSparseRowsIsNoCut`.
