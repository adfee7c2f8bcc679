# A cut-off site's refusals vanished from the history, with no gap

**Found by** the tester `curator`, a model (curator-3).

**How it showed.** A cut-off site refused ten joins. Its standby then got through first, or its agent was restarted. The history had no refusal and listed no gap, so the outage seemed harmless.

**Cause.** Only a site's owner reports its refusals, and a gap was marked only for numbers missing within one owner's series.

**Fix.** A grant to a new owner, while the log has the site as cut off, marks the minute as a gap (`NewsLog.onNewOwner`). Every replica decides that from the log alone.

**Not chosen.** Taking a former owner's reports would save the refusals of an agent that still runs, but not those of one that was restarted. The gap is needed either way.

**Test.** `LoggedNewsTest.soAreThoseOfAnOwnerThatIsReplacedWhileCutOff` was seen to fail without the fix.

**A first fix that raced.** It looked only at whether the alarm stood. On real processes the tester's script with a restart then found the gap in one run of three. In the failed run that was looked at, the alarm ended 0.3 s before the opening, probably on the old owner's last messages, which the proxy had held. So a grant within 5 s of a cut-off's end counts too (`soTheyAreIfItsLastWordHasJustEndedTheAlarm`, which fails with the first fix). The script then passed in both runs with a restart, and in the one with a standby.

**Cost.** An agent that was dead for long enough to raise the alarm leaves a gap too, though it refused nobody. The refusals themselves stay lost.

**Still open.** An owner that is replaced before the alarm is logged leaves no gap for its last 2 s or so (`soTheyAreIfItIsReplacedBeforeAnyAlarm`). A gap at every takeover would close that, and was not tried. Gaps are kept by shard and minute, so each restart of one agent would mark all of its shard's sites. It needs gaps by site first.

The tester `clerk`, a model, then found that a standby's refusals vanish too, if it stands in and the owner keeps the site (clerk-4). Controllers would have to take every agent's series. That was not tried, for lack of time. `aStandbysRefusalsAreToldOrSaidToBeMissed` is its expected failure.

## A gap at every new owner

A tester then lost ten refusals of ten at a planned stop, with no gap. Now every grant to another process marks its minute, and the rule about cut-offs is deleted. `soTheyAreIfItIsReplacedBeforeAnyAlarm` passes.
The price is that a quick takeover marks its shard's minute for all that shard's sites, as a slow one always did. Sending each refusal at once would save most of them, but never the last, so the gap would still be needed. A standby's refusals are still open.

The first version marked every grant, and `RecordedNightTest` showed a false gap where an owner only reopened after its forwarder's return. That test allowed no gap at all. It now demands exactly one, in the minute of its agent's death.
