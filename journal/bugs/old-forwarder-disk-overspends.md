# A forwarder with an old disk delivers above a budget that is in force

**Found by** the project's own records. The model tester `record` showed it on real processes. It is mended, [except at a cut-off site that has forgotten the cut](#the-third-try-wait-however-long). The first two sections tell the earlier tries.

**How it shows.** A cut is in force. The forwarder restarts on a copy of its disk from before the cut, while its agent is paused. It delivers the old table until an agent reaches it.

**Why no fix is possible with no agent in reach.** Take that history, and one in which there was no cut and the forwarder was simply down since the copy was made. It starts with the same bytes, the same clock and the same silent network in both. In the first `budget` forbids the table, and in the second `never_dropped` and `cut_off` demand it.

| Another witness, on paper | Why it is none |
|---|---|
| The time of the last write | An old disk looks like a long power cut. |
| The bridge's own entries | They outlast the process for about 250 s, but not the machine, and an old disk usually comes with a reboot. Without a bridge there are none. |
| The link monitor | It knows the link, and not a declared budget. |

**Fix, with an agent in reach.** In eight of eight real restarts beside a running agent, the old table was delivered for 80 to 410 ms. Now a site delivers nothing until its owner has vouched for the table or installed a record, and none of eight shows it. The wait ends 0.8 s after the forwarder begins to listen, which is twice the longest of those times. It ends after 3 s if an agent has come that must ask the controllers first.

Our first try waited 3 s for any agent that had come. That kept a site dark for nothing when a standby or a cut-off agent had already given all that it knew, and three older tests said so.

**Cost.** Without a bridge, each restart is dark for about 0.3 s longer, for 0.8 s without an agent, and for 3 s beside a new agent that is cut off. A bridge keeps its entries meanwhile, unless the machine has restarted. A move that comes with a new agent's mend does not wait for a key frame. Any bound can be outlasted, by a paused agent or a slow mend.

[An old table in a standby](stale-standby-overspends.md) does have a witness, and is mended.

**Tests.** `OldForwarderDiskTest`. `tools/limits/site/old-forwarder-disk-is-mended.py` pauses the agent, and so shows what is left.

## A second try

It had been called [a limit](../limits.md), but the proof assumes that nothing else has survived. The `chain` fixer, a model, went through what may have.

**The bridge's entries: built and kept.** Without an agent's word, a forwarder now leaves a bridge alone that has a group which the table lacks, and that carries less in all (`SurvivingGroups`). It repeats those groups' joins each second.
The second condition lets a saved cut through. The first is needed because a port that has flapped also carries less, and must get its group back. So a cut that only parked viewers is not recognised.
`SurvivingGroupsTest` has the three cases. On a real bridge with a paused agent, the old group came back before this change, and does not now.
The cost is that a raise which was waiting for its key frame at a crash now waits for an owner. The receiver plays the old group meanwhile, and no other entry of that bridge is mended.

**Waiting for an agent without end: built and dropped.** It is one more condition in `releaseIfDue`, and the test's load then never passes the budget. It is 0 instead. Nine tests failed, among them `MulticastPlaneTest.picturesOutliveTheForwarderWhichThenMendsTheTable`.
A site whose agents are down would stay dark after a plain reboot, which is likelier than an old disk, and worse than a full link.

**Asking a controller: not built.** A forwarder has neither their addresses nor a link to them. The budget would not be enough either, since viewers listen to the cut's own groups, so it would need the ledger. That is an agent's opening, and a second agent gives it today.

What is left is a reboot, or a site without a bridge, with no agent in reach. If no controller is in reach either, the proof above holds.

## The third try: wait, however long

The `wire` fixer, a model, took up the wait that had been dropped, since a fault may cost time but not a right answer. `CatchUp` releases a table when an owner has witnessed it, or an agent has installed a record or a new fallback. No timer does.
The one exception is promise 5. If every live agent says that it is cut off and has handed back all that it knows, and none has ever named a later version, the table is delivered.

Two things had to follow. While it waits, the forwarder renews the joins of the groups that still arrive, or a bridge would go dark after 260 s. And an agent may read a held-back table while a switch's driver fails, or each would wait for the other.

**Cost.** After a reboot, or without a bridge, a site is dark until an agent comes. If its owner hears the controllers but not the forwarder, that is until the takeover: `StaleStandbyTest` waits up to 10 s where it waited 2 s. A bridge's lost entries are not mended meanwhile.

**What is left.** A site whose forwarder has an old disk, and whose live agents are all cut off and have missed or forgotten the cut, has the same bytes as one that was never cut. It delivers them, and `OldForwarderDiskTest` expects that failure. An owner that had been replaced could also witness an old table, which [is fixed](replaced-owner-vouches.md).

**Tests.** `OldForwarderDiskTest.itWaitsForAPausedAgentHoweverLong` and `andForANewAgentWhoseControllersAreSlow`, `SurvivingGroupsTest`, and on real processes `tools/limits/old-forwarder-disk-is-refilled.py`, which now forbids any excess.
Tests that restarted a forwarder with no agent now have an owner witness the table. `SiteRelaysTest.aSilentRelayIsReplacedAndThenStandsBy` had a beat exactly at the limit of 600 ms, so the simulated network's jitter decided it. It now asks every 20 ms, and pins the limit between 590 and 610 ms.
`PlantedBugTest.aForwarderThatForgetsWhatItSavedBreaksDurable` relied on the timer to get its planted table delivered, and failed in CI. It now plants it at a cut-off site with new agents, and demands the same finding.
Without the fix, the script showed 18,000 kbit/s under a budget of 4,000. The new unit cases were not run without it.
