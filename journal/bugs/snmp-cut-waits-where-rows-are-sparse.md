# A cut that SNMP shows takes 9 s where the rows have gaps

**Found by** the model tester `tester-wire-fixes`. It came with the search for new rows; 0.4.0 takes 7 to 8 s. It is open: one fix was landed and undone, and another took it from 12 s to 9 s.

**How it shows.** On a device of 4,000 interfaces, numbered 512 apart, the loss of an uplink reached the budget after 12 s. With consecutive rows it took 0.7 s.

**Cause.** `SnmpGauge` blocks on `SnmpTable.findNewRows`, which asks after each run of known rows. With gaps that is a whole walk.

**The fix that failed** (bf2953fc). The search asked after the last 128 runs first, since devices add rows at the end. It went through the others only if `ifNumber` counted more rows than it knew of. Any interface that had gone since the last walk upset that count, and [a member that had moved then gave a false cut](snmp-move-among-sparse-rows-is-a-cut.md). A count was also [the evidence that failed before](snmp-cut-waits-for-a-walk.md). A bound on the time fails too: it gives a false cut whenever a member moves into a gap that was not reached, which 0.4.0 got right.

**The fix that helped.** The search shared the device with a walk that had just begun. The walk now rests while a search runs, and then goes on where it was. The library's walk cannot rest, since it sends each request from the thread that receives all answers, so `SnmpTable` has its own loop of the same bulk requests. The rows that a search has found are also read from its own list, which a walk that ends at that moment can no longer replace. What counts as a cut is unchanged.

| The script's two cuts, on the same three cores | Seconds |
|---|---|
| Before, as the tester measured it | 12 |
| Now | 9.1 and 8.9 |
| 0.4.0 | 6.4 and 7.8 |

We had expected 0.4.0's figures, but they are below the 8 s that the device needs for 4,000 values. The script's cut comes during one of 0.4.0's routine walks, and 0.4.0 believes the rows when that walk ends. By our reading, a member that moves into the part already walked gives it a false cut.

**Options that lost,** on reading. Waiting for the walk alone takes up to two walks, because one that began before the change proves nothing. Abandoning the walk for each search would let a flapping member keep every walk from ending.

**Why it stays open.** A member may have moved into any gap, and until that gap is asked about, the device's answers are those of a true cut. An answer tells of one gap, so 4,000 gaps take 4,000 values. Only other evidence that no row has come could spare them. `ifTableLastChange` is such evidence, but the script's device does not give it, it helps only where nothing comes or goes, and a device that failed to update it would give false cuts.

**Cost.** A walk takes longer by the searches that interrupt it.

**Tests.** `SnmpGaugeTest.aCutAmongSparseRowsDoesNotAskAfterEachOfThem` and `tools/known-bugs/bridge/snmp-cut-waits-where-rows-are-sparse.py` are expected to fail. `aMemberThatMovesAmongSparseRowsIsNoCut` guards against the faults of these fixes. `aWalkLeavesTheDeviceToTheSearchAndThenGoesOn` failed before the walk rested.

**A lead.** The model tester `first-fixes4` once saw a site parked for 25 s when one uplink went down, and the other moved to a new row during the search. By reading, `SnmpGauge.poll` judges the device settled before the search, and believes what it reads after it. The repeat and the control did not finish.

**How it ended.** The lead was right, and is mended. A setting spares the search where numbers persist; [see the decision](../snmp-rows.md).
