# A cut that SNMP had shown waited for a walk of every name

**Found by** the `network` tester, a model.

**How it showed.** On a mock with 4,000 interfaces, the budget fell 8.6 to 10.5 s after a member went down.

**Cause.** The gauge walked all names on its polling thread, every 2 s and before it believed any change.

**Fix.** Walks run on a thread of their own. A change waits 0.3 s for one, and then counts.

The tester proposed believing any row that still bears its name. The walk is there because some devices renumber an interface and leave the old row, down and under the same name, which would park a healthy site. So the gauge still waits for the whole walk if a name has vanished, or if `ifNumber` has changed.

**Test.** `SnmpGaugeTest.aCutCountsThoughAWalkDoesNotEnd` and `aRowThatLingersAfterARenumberingIsNoCut`.

The `wire-fixes` tester, a model, then parked a site with a device whose `ifNumber` stayed equal or was hidden (`snmp-moved-row-parks-the-site`). So a reading of 0 now always waits for the walk, which costs nothing on a link that is really dead. `SnmpGaugeTest.noRowParksTheSiteBeforeAWalkHasEnded` shows it.

**What is left.** With several members, such a device gives a false partial cut until the walk ends.
