# A cut-off site's refusals vanished from the history, with no gap

**Found by** the tester `curator`, a model (curator-3).

**How it showed.** A cut-off site refused ten joins. Its standby then got through first, or its agent was restarted. The history had no refusal and listed no gap, so the outage seemed harmless.

**Cause.** Only a site's owner reports its refusals, and a gap was marked only for numbers missing within one owner's series.

**Fix.** A grant to a new owner, while the log has the site as cut off, marks the minute as a gap (`NewsLog.onNewOwner`). Every replica decides that from the log alone.

**Not chosen.** Taking a former owner's reports would save the refusals of an agent that still runs, but not those of one that was restarted. The gap is needed either way.

**Test.** `LoggedNewsTest.soAreThoseOfAnOwnerThatIsReplacedWhileCutOff` was seen to fail without the fix.

**Only a part is fixed.** On real processes the tester's script found the gap in the one run with a standby, and in one of three runs with a restart. In the failed run that was looked at, the alarm ended 0.3 s before the opening. Probably the old owner's last messages, which the proxy had held, ended it before the grant.

**Cost.** An agent that was dead for long enough to raise the alarm leaves a gap too, though it refused nobody. The refusals themselves stay lost, and so do those of an owner that is replaced before the alarm is logged, which leave no gap.
