# A forwarder that waited for its agent joined a flood, and let its own joins lapse

**Found by** the `tenant` tester, a model.

**How it showed.** The agent was down, and the forwarder had restarted. A flood of 8 s left the whole catalog on the uplink for good. After 12 s without an uplink, the site stayed dark.

**Cause.** It renewed each tier that had arrived in the last 5 s, and no other. That was a regression of [the wait for an agent](old-forwarder-disk-overspends.md), although [an earlier note](rejoin-skips-relayed-groups.md) had rejected the same design for `--rejoin`.

**Fix.** It shares [one rule](../flow-notes.md) with `--rejoin`, and renews each second from its fifth on.

**Tests.** `FlowNotesTest.aFloodIsNotJoinedWhileNoAgentComes` and `joinsThatTheUpstreamSwitchForgetsMeanwhileAreRepeated`. One case of `SurvivingGroupsTest` stood for a left group by an entry alone. It now leaves that group too, and asserts the same.
Both new cases failed with the old rule put back. The tester's two scripts passed once each.
