# After an agent's takeover, the next relay never found the site

**Found by** the `homes` tester, a model, with `second-relay-cannot-find-the-agent.py`.

**How it showed.** The agent died, and a minute later the serving relay. No box could change channel from then on, and a cut put them on the slate with no alarm.

**Cause.** A relay learnt of other agents only through its viewers, and one that stands by has none. [The earlier fix](relay-does-not-follow-its-site.md) called that a limit, "as for any client". But unlike a client, a relay has a link to the forwarder, where all the site's agents meet.

**Fix.** The forwarder's orders name those agents, and the relay's viewers turn to them as to standbys. Whichever owns the site redirects them, under a seal. The notes lost on reading, since they are empty at an idle site and after a restart.

**Test.** `UnusualBoxesTest.aRelayWhoseAgentIsGoneFindsTheOneThatTheForwarderNames` and `SiteRelaysTest.aRelayIsToldWhereTheAgentsAre`.
