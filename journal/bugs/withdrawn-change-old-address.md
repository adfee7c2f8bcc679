# A withdrawn change of channel gave a whole group its old address back

**Found by** the `site` tester, a model (`withdrawn-change-old-address.py`).

**How it showed.** A tier got a new address while its site was cut off under a fallback. After the site's return, a viewer who had asked for nothing was left on the old address, to which nobody sends.

**Cause.** A withdrawal put its viewer back exactly as the site's table had it, and that table was of the old catalog. Whoever enters a group sets its address. The ledger had moved to the new catalog in an earlier record, so the planner saw no reason to look.
The tester also read that the same copy could name a tier that no longer exists. It could, but in our test the planner then moved the viewer anyway.

**Fix.** The viewer goes back to its channel as the present lineup has it: the best tier that it can play up to its old rate, or the slate if the channel or its device is gone.

The tester proposed always taking the ladder's address. That is wrong when the ledger has *not* yet followed the new catalog: the returning viewer would change the group's address, the planner would find nothing out of date, and the other members would never be told.
So an open group keeps its address, and only a new one takes the ladder's. We did not add the proposed check to `RecordCheck`, since every node replays stored records through it, and earlier releases may have stored such a record.

**Test.** `MendTest.aWithdrawnChangeGoesBackToItsChannelAsTheCatalogNowHasIt`, whose case of a new address fails without the fix. The fix costs nothing.
