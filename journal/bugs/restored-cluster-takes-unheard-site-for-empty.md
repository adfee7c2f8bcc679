# A restored cluster took a site that had not reported for an empty one

**Found by** the `operator` tester, a model.

**How it showed.** `safe-to-restart` said yes for a cut-off site with viewers and no standby, and `config apply` removed it.

**Cause.** A restored ledger has no owner and no viewers, just like that of a site which never had an agent.

**Fix.** Every site is unreported in a new generation. It is not safe to restart, its counts are shown as unknown, and the alarm `site_unreported` names it. Removing it needs `--allow-parking`, since a site that was never built will never report.

**Test.** `LostHistoryTest.aRecoveredSiteIsUnknownAndGoesToNoAgentThatHasNotReadItsTable` and `RestartSafetyTest.aSiteThatHasNotReportedSinceARestoreIsNotTakenForEmpty`.

The tester proposed to list in the backup the sites that have had an owner. A site may get its first agent after the backup, and older backups have no such list. I also thought of raising the critical `site_cut_off`, but it would stand for ever for sites that are only planned.
