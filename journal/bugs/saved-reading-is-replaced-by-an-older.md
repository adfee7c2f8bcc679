# Orderly restarts replaced a saved reading by an older one

**Found by** the `ledger` tester, a model, with `saved-reading-is-replaced-by-an-older.py`.

**How it showed.** One monitor had stopped on the lowest reading, and the site had restarted since. The other reported less than before, and stopped too. After another restart its earlier reading was back, and the site later sent 30,000 kbit/s into 20,000.

**Cause.** There were two. While the lowest reading was assumed, the agent recorded no change of the others. And at an opening the forwarder dropped every saved reading that the ledger lacked, even a later one of a monitor that the ledger had.

**Fix.** The agent records the readings of the monitors that have spoken since the forwarder's start. The forwarder keeps a saved reading if the ledger has an earlier one of that monitor.

**The same mistake elsewhere.** The reading of a monitor that had run only during a cut-off was dropped too, as if it had been withdrawn. Nothing is dropped now if the opening has just the readings of the disk's own table. If those have changed as well, it still looks like an old disk's.

**Test.** `StoppedMonitorTest.theOtherMonitorsLastReadingOutlastsARestartOnTheDiskOrInTheLedger`.
