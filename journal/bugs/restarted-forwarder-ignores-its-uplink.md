# A restarted forwarder ignored its uplink for 10 s

**Found by** the `orders` tester, a model (orders-11).

**How it showed.** On an interface that gives no speed, a cut just after a restart was fitted only after 10 s, and joins were admitted meanwhile.

**Cause.** The forwarder waits that long for a monitor, unless its own reading is on its disk. A reading of no limit left nothing there.

**Fix.** The saved readings say whether the forwarder's own counts. A first start, or an empty disk, still waits, and the manual now says so. Counting at once there would let the interface's figure undercut a monitor that allows more.

**Test.** `OwnReadingTest.norDoesItDelayACutOfALinkThatHadNoLimit`.

**Cost.** One more field on the disk.
