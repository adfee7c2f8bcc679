# A restarted forwarder ignored its uplink for 10 s

**Found by** the `orders` tester, a model (orders-11).

**How it showed.** On an interface that gives no speed, a cut just after a restart was fitted only after 10 s, and joins were admitted meanwhile.

**Cause.** The forwarder waits that long for a monitor, unless its own reading is on its disk. A reading of no limit left nothing there.

**Fix.** The saved readings say whether the forwarder's own counts.

**Test.** `OwnReadingTest.norDoesItDelayACutOfALinkThatHadNoLimit`.

**Cost.** One more field on the disk.

**With an empty disk** it still waited, lest the interface's figure undercut a monitor that allows more. But nothing is delivered before an agent brings a table, and that table names every monitor that has a figure. So the reading now counts from the first table, unless that names a monitor, or an agent remembers that the reading did not count.
`OwnReadingTest.withAnEmptyDiskItCountsAsSoonAsTheSiteHasATable` fails without that.
One case has no witness: the disk and all agents are lost, and a monitor that knows of no limit has yet to dial. The forwarder's figure now binds until it does, which is the side that overruns no link.
