# An empty forwarder disk ended a stopped monitor's reading

**Found by** the model tester `site-fixes`.

**How it showed.** Of two monitors, the lower had stopped at 9,400 kbit/s. The forwarder came back with an empty disk, the other monitor reported, and the budget rose to its figure with no alarm.

**Cause.** Only the forwarder knew whose reading the table held. Without a name, any monitor's word replaced it.

**Fix.** Agents are told every monitor's reading with the lowest, and hand them back when they read the table. A forwarder that has installed nothing since it started takes them if they are newer than its disk's. It skips those of monitors that have spoken since, and all of them after a withdrawal.

We weighed putting the monitor's name in the ledger. Every digest, fallback and mend would have to carry it, and it would keep only the lowest reading.

**Cost.** Agents also hear when a reading changes that is not the lowest. Both the agent and the forwarder must be of this release.

**The rest.** If every agent restarted as well, nobody had the names, and the first monitor to report replaced the ledger's reading. So the ledger now names that reading's monitor after all. Only digests carry the name: a fallback or a mend leaves it as it is, and the next digest corrects it. A forwarder that is given a table with a monitor of which it knows nothing keeps that reading under its name, unless there has been a withdrawal since it started.

The forwarder alone is too late. A new agent reports the running monitor's figure before it has installed the ledger, and the controllers would commit that. So until then the agent counts the ledger's reading too.

That costs one record for each site with a monitor after the upgrade, and one after a fallback that another monitor caused.

**What is left.** The ledger keeps only the lowest reading, so a second stopped monitor's higher one is lost with the disk and all agents. So is the newest reading of a monitor of which an old disk has an earlier one.

**Tests.** `LinkReadingsTest.anAgentHandsAStoppedMonitorsReadingBackToAnEmptyDisk` and `whatAnAgentHandsBackUndoesNothingLater`.

On real processes the budget rose from 4,000 to 50,000 kbit/s before, and stays now. Tests of the rest: `aStoppedMonitorsReadingOutlastsTheDiskAndAllAgents`, whose ledger now has the name, `theLedgersReadingYieldsToItsOwnMonitorAndToAWithdrawal`, `RestartsTest.aNewAgentDoesNotReportALinkAboveTheReadingOfAMonitorThatTheForwarderHasLost` and `SiteProtocolTest.notesWhoseReadingItHas`.

**How it ended, for an empty disk.** A budget now also lists the other monitors' readings, which bind nothing while the lowest stands. A forwarder that has no memory of any reading takes them from the table, and until then the agent counts them itself.
On real processes, with monitors stopped at 9,400 and 18,800 kbit/s and the lower one back at 32,900, the budget rose to 32,900 on 0.5.0. It now stops at 18,800, whether that monitor or the agent returns first (one run each).

Making each monitor a source like a poller was the other design. It would move the readings' home from the forwarder to the ledger, and a cut-off site needs that home. Listing only stopped monitors would save records, but misses one that dies with its forwarder.
So running ones are listed too, and a rise of under 5% makes no record.

**What is still left.** A disk that is older than a monitor looks like one that has seen its withdrawal, while the ledger has not. Reviving a withdrawn reading seemed the worse error, so any disk with readings ignores the list (`LinkReadingsTest.anOldDiskGetsASecondStoppedMonitorsReadingBack` is expected to fail).
Telling them apart needs the forwarder's stamp of its readings in the ledger, which is simple once the site writes its own records.

**How it ended, for an old disk.** Each reading now bears the time at which the forwarder first heard that figure, on its disk and in the ledger, and the disk has the time of the last withdrawal. The ledger's reading counts if it is later than what the disk has for that monitor, or than the withdrawal where it has nothing.
That one rule replaces the two guesses by which a disk with any memory ignored the ledger's list. A single stamp for all readings lost on paper, since a running monitor raises it before the agent has compared. The dates ride on records that are made anyway.
The expected failure passes, and `KnownReadingTest` has the agent's side. A forwarder of 0.5.0 dates nothing, so beside it a withdrawal that the ledger has missed binds until the site is open.
