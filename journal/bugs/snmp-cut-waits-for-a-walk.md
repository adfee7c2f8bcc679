# A cut that SNMP had shown waited for a walk of every name

**Found by** the `network` tester, a model.

**How it showed.** On a mock with 4,000 interfaces, the budget fell 8.6 to 10.5 s after a member went down.

**Cause.** The gauge walked all names on its polling thread, every 2 s and before it believed any change.

**Fix.** Walks run on a thread of their own. A change waits 0.3 s for one, and then counts.

The tester proposed believing any row that still bears its name. The walk is there because some devices renumber an interface and leave the old row, down and under the same name, which would park a healthy site. So the gauge still waits for the whole walk if a name has vanished, or if `ifNumber` has changed.

**Test.** `SnmpGaugeTest.aCutCountsThoughAWalkDoesNotEnd` and `aRowThatLingersAfterARenumberingIsNoCut`.

The `wire-fixes` tester, a model, then parked a site with a device whose `ifNumber` stayed equal or was hidden (`snmp-moved-row-parks-the-site`). So a reading of 0 now always waits for the walk, which costs nothing on a link that is really dead. `SnmpGaugeTest.noRowParksTheSiteBeforeAWalkHasEnded` shows it.

## Searching only the new rows

With several members, such a device still gave a false partial cut until the walk ended. The model tester `tester-edges` then showed the opposite fault: where subscribers' interfaces come and go, `ifNumber` always differs, and a cut waited 15 s. The count was the wrong evidence. I first meant to add `ifTableLastChange`, which has the second fault too.

A walk now remembers every index. Before a change counts, the gauge asks what follows each run of known rows, which finds every new row in a few requests. RFC 2863 lets only a restart give a known index to another interface, so the whole walk is awaited only if a name has vanished or a poll has failed, and `sysUpTime` does not show that the device stayed up. The two cuts then took 0.7 and 0.8 s, and a moved member changed nothing.

A device whose only named interface left its table, as a PPP link does, kept its reading for ever. It now reads 0 if it lists others and has been up for 10 minutes.

**Tests.** `SnmpGaugeTest.aMemberThatMovesToANewRowIsNoCutBeforeAWalkHasEnded`, `aCutCountsAtOnceWhereOtherInterfacesComeAndGo` and `anOnlyInterfaceThatVanishesIsDownUnlessTheDeviceIsStarting`. The made-up switch now withholds only bulk requests when it is told not to end walks.

**Cost and what is left.** Where no two indexes are neighbours, the search [costs as much as a walk](snmp-cut-waits-where-rows-are-sparse.md). A device that breaks the RFC by moving a member to a row that another had at the last walk still gives a false partial cut until the next.

`SnmpGaugeTest.aMemberThatMovesToAnothersRowIsNoCutBeforeAWalkHasEnded` shows that, and is expected to fail.

No fix keeps both promises. The member's old row reads as in a true cut, the count is the same, and no index is new. The only difference is the name in one of the other rows, which may be any of them. Finding it takes a walk, and a true cut must not wait for one. Devices that follow the standard get the benefit.
