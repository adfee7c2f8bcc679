# An operator's whole export hung the forwarder while relays ran

**Found by** the `clients` tester, a model, with `large-ports-table-hangs-the-forwarder.py`.

**How it showed.** With a million boxes in the table and one on the bridge, 10 of 10 channel changes were refused.

**Cause.** Each beat of each relay filtered every row, on the loop that delivers.

**Fix.** The table is indexed by port as it is read, and `BridgeBoxes` looks up the bridge's ports only when either has changed. A million rows on one real port would still have been signed on that loop, so a site has at most 10,000 boxes, and an alarm beyond that.

**Test.** `BridgeBoxesTest`.
