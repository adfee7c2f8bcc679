# A new agent forgets that relayed screens each have a copy

**Found by** the tester `notary`, a model, as notary-1.

**How it showed.** Four relayed screens watched one channel in a port of 24 Mbit/s. Their agent restarted while their datagrams were being lost. It raised their neighbours, and the port was given 36 Mbit/s.

**Cause.** Only a Hello said that a screen is relayed. [The first fix](relayed-screens-count-once.md) had taken the gap before that Hello to be a moment, but a silent screen keeps its place for 260 s. The ledger kept such a screen's port for just that reason, and not this fact.

**Not taken.** Counting each screen as a copy until it has spoken would lower or refuse neighbours of screens that do share a group, after every takeover. A standby's brief would not help an agent that restarts alone.

**Fix.** The term that the ledger keeps for a request now says whether a relay made it. A screen has a copy of its own if that or its last Hello says so, and the agent's own requests for a new priority keep the mark. In a snapshot it is a bit of the priority's byte, since the largest site's opening has no room for a column.

**The same mistake elsewhere.** A new agent listed silent phones as dark for want of a port. And another player's Hello, with no request, made a phone that was still streaming count as sharing a group. Both now go by the ledger too, and have no test of their own.

**Test.** `RelayedScreensTest.aNewAgentKnowsWhichSilentScreensHaveCopies`. Its two relayed cases failed without the fix, and the third shows that other screens still share. The tester's script passes on real processes.

**Cost.** Two bytes in a relayed request's record. A viewer that goes from a relay to a player of its own counts as a copy for that one request. A session that an earlier release admitted has no mark until its next request.
