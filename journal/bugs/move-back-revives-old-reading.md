# A site that was moved back to its former forwarder got that forwarder's old reading

**Found by** the `curator` tester, a model (`move-back-revives-old-reading.py`). A site went to another forwarder, where its monitor said that the link had shrunk from 90 to 20 Mbit/s. Back at the first forwarder, the site spent 48 Mbit/s. The other way round, a dip that had ended parked everyone.

**Cause.** Only what came from a disk was ever judged against the ledger's stamp. A forwarder that kept running took all that it had heard itself for current, though the monitor had long gone elsewhere. It had no figure after a withdrawal either, and that ended the later reading in the same way.

**Fix.** The forwarder notes when it last heard each monitor, and tells the agents of those that it hears no more. Such a word is outdated by a budget that has a later stamp, or a later reading of that monitor (`MonitorReadings.outdates`). The agent then treats it as it treats an old disk's, so the opening keeps the ledger's reading. The forwarder forgets it when it gets that table, and takes the table's readings. The same rule now ends a reading that the forwarder has from its disk, however long ago it started.

**What was weighed.** Calling every unheard reading `assumed` needs no new field. But a new agent would then never cut early for a pushed reading, whose sender always leaves. Comparing the stamps alone loses a push of the *same* figure to the former forwarder, since that changes no stamp.

**A wrong first draft.** It dated a word by the clock alone. By reading, a clock that was set back then made a new push look older than the table. A word is now never dated before the forwarder's stamp.

**Cost.** Agents get one more message when a monitor goes or returns. Words that two forwarders heard while the site was away are ordered by those two clocks. A running monitor is not affected, since it always counts.

**Tests.** `MovedBackTest` failed in 10 of its first 11 cases without the fix. The other one, and the case with a clock that is behind, guard against ending too much. `OwnReadingTest.itGivesWayToANewMonitorAndReturnsOnceThatIsWithdrawn` lists each message, so it now expects the two new ones. The tester's script passes on real processes, also with `--down` and `--standby`, once each.
