# A relay lost its site after a takeover or a move

**Found by** the `clients` tester, a model, with `idle-relay-never-finds-the-new-agent.py`. The `players` and `boxes` testers, also models, added `relay-loses-moved-site.py` and `relay-cannot-reach-remote-standby.py`.

**How it showed.** A box that joined after a takeover got no session, and after a move every new phone got 503.

**Cause.** A port's viewers shared what they knew of the agents only when a request was settled, and read it only when they were made. Also, a Java client whose first agent was on loopback bound its socket there, which had been mended only for relays.

**Fix.** They share it at every Welcome and announcement of standbys, and one that has lost its agent reads it again. Every port is bound to the wildcard address.

**Wrongly called a limit:** a relay that has no viewer while every agent that it knows is replaced. It now [asks the forwarder](second-relay-cannot-find-the-agent.md).

**Test.** `ViewerTest.aSharedPortRemembersTheStandbyOfAViewerThatOnlyGreeted` and the next one. The binding of a lone Java client has no test of its own.
