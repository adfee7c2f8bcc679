# An upgrade after a roll-back brought back a withdrawn reading

**Found by** the `site-fixes` tester, a model, in [the new design of readings](../one-home-for-a-reading.md), before any release had it.

**How it showed.** A reading that was withdrawn while the forwarder ran 0.4.0 again was committed once more after the next upgrade.

**Cause.** 0.4.0 skips saved readings and logs none. The replay kept the last saved ones through its entries, and paired them with the newest table, so they passed for news.

**Fix.** Every entry that can change the table's reading now carries the readings. One that lacks them ends them.

**Test.** `LinkReadingsTest.readingsDoNotOutlastABudgetThatAnEarlierReleaseLogged`.
