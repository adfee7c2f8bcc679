# Keeping the move that gave a viewer its tier

A site's history was one ring of four rows for each viewer. Channel changes and refusals fill it, so the rows that go first belong to viewers who sit still.
A trial found that nine minutes into a cut, up to 31% of lowered viewers had no recorded move. Reading the code showed four more ways to lose it:
a snapshot kept 256 rows, an adopted ledger has no records, a story was cut to its newest 64 events, and the newest row may be an assignment that moved nothing.

Only the last option was built.

| Option | Verdict |
|---|---|
| A longer ring | It only moves the day, since a cut has no longest duration. |
| Work the move out from the ledger's number and reason | It is free, but has neither the time nor the measurement, and a renumbering hides the real move. It is kept for ledgers that come without history, and is shown as "earlier". |
| Put a row that is still current back into the ring | The ring would lose its order, on which the bound of a mend rests. |
| Add the time and measurement to the ledger | Agents and forwarders would store and copy what only `why` reads. |
| One row for each admitted viewer, beside the ring (`Placings`) | Chosen. It is bounded by the audience, and a row is replaced only when the viewer changes group. |

Measured in a loop by itself on a busy machine, with 3,000 sites of 667 viewers:

| Cost | Figure |
|---|---|
| Heap on a controller that holds every site | 105 MB, beside 256 MB of full rings (worked out) |
| Finding and replacing a row | 65 to 78 ns, or about 35 µs for a cut that moves 500 viewers |
| A site's snapshot | From 26,052 to 31,372 bytes, which is 8 a viewer. Whole rows would take 32. |

The row follows what is committed. While a move is pending, the move behind the tier that the viewer still holds comes from the ring, or else from the applied ledger without its time.
