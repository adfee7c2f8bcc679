# A refused withdrawal took effect

**Found by** the `site-fixes` tester, a model, in [the new design of readings](../one-home-for-a-reading.md), before any release had it.

**How it showed.** With one of two monitors stopped, `monitor --withdraw` failed, and the stopped one's reading was gone all the same.

**Cause.** The forwarder removed the readings first, and then refused because a monitor was running.

**Fix.** It succeeds, and names the monitors whose readings stand. Refusing first would have left no way to retire one of two monitors.

**Test.** `LinkReadingsTest.aRunningMonitorsReadingIsNotCalledWithdrawn`.
