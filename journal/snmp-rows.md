# When a row that says "down" is believed

A member of an aggregate may have moved to another row, so the monitor searches the device before it believes a cut. Two faults of that search were open.

**A member that moved during the search counted as cut.** [A tester had seen a site parked for 25 s](bugs/snmp-cut-waits-where-rows-are-sparse.md). The search answers for the rows that were read before it began, but the monitor believed the rows that it read afterwards.

| Option | Verdict |
|---|---|
| Check again that some member is up | It stops the parking, but not the false cut where a third member stays up. |
| Search again until two readings agree | A member that flaps would hold back the true cut for ever. |
| **A member that fell during the search keeps its earlier rows for this poll** | Chosen. The true cut counts at once, and the next poll searches for the other. |

The same rule covers a walk. A second true failure counts one poll and one search later than it did. `SnmpGaugeTest.aMemberThatMovesDuringTheSearchForAnotherIsNoCut` read 100 Mbit/s for 200 before the change.

**The search takes 9 s where 4,000 rows have gaps.** Every shortcut that was tried gave false cuts, since the device's answers are the same until the right gap is asked about. The operator knows what the monitor cannot: many devices keep their numbers.
With `stable_indexes: true`, a row that still bears its name is believed at once, with no request beyond the poll. `tools/rechecks/snmp-cut-waits-where-rows-are-sparse.py` then measured 0.3 and 0.4 s. A name that has gone is searched for as before. It is off by default because a false cut parks viewers, while a late one only delays their move.

A move into another interface's row, which RFC 2863 forbids without a restart, is found only by the next walk. Finding it sooner means reading every name before each cut.

The default's 9 s is thus a limit of what the device tells. Its test now shows that the cut counts after one search of the gaps.
