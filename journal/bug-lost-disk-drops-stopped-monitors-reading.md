# An empty forwarder disk ended a stopped monitor's reading

**Found by** the model tester `site-fixes`.

**How it showed.** Of two monitors, the lower had stopped at 9,400 kbit/s. The forwarder came back with an empty disk, the other monitor reported, and the budget rose to its figure with no alarm.

**Cause.** Only the forwarder knew whose reading the table held. Without a name, any monitor's word replaced it.

**Fix.** Agents are told every monitor's reading with the lowest, and hand them back when they read the table. A forwarder that has installed nothing since it started takes them if they are newer than its disk's. It skips those of monitors that have spoken since, and all of them after a withdrawal.

We weighed putting the monitor's name in the ledger. Every digest, fallback and mend would have to carry it, and it would keep only the lowest reading.

**Cost.** Agents also hear when a reading changes that is not the lowest. Both the agent and the forwarder must be of this release.

**What is left.** If every agent restarts as well, nobody has the names, and the first monitor to report replaces the ledger's reading.

**Tests.** `LinkReadingsTest.anAgentHandsAStoppedMonitorsReadingBackToAnEmptyDisk` and `whatAnAgentHandsBackUndoesNothingLater`.

`aStoppedMonitorsReadingOutlastsTheDiskAndAllAgents` shows what is left, and is expected to fail.
