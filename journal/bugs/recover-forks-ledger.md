# A recovery forked a site's ledger

**Found by** the `operator` tester, a model.

**How it showed.** After `cluster recover` from a third copy that was behind, the controllers counted one of a site's four viewers. A cut moved nobody, the forwarder refused its record, and the agent stopped. It also happened to sites that were in touch throughout, when a declaration expired just as the new leader began (`recover-forks-ledger-at-expired-budget.py`).

**Cause.** A site was asked for its ledger only if its version was higher than the controllers'. Any record that the recovered shard committed first used up a version, and hid one of the site's.

**Fix.** Records bear stamps, so a site on another history is seen whatever its version. A recovery also begins a generation, in which each site must report before anything but declarations is committed for it. See [the design](../generations.md), which has the costs.

**Test.** `LostHistoryTest.aSiteKeepsItsLedgerThoughTheControllersHaveGivenItsVersionsToOtherRecords`, and `RestartsTest.aRecordThatFollowsAnotherHistoryIsNotInstalled` for the agent's side.

The tester proposed a mark, and to take any version above the mark's as ahead. That would have missed a survivor that was an isolated leader, whose own records lie below the mark.
