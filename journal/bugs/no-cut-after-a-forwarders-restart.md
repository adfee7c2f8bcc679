# A site with two running agents could not cut after its forwarder's restart

**Found by** the project's own records. The `owner` tester, a model, wrote `no-cut-after-forwarders-restart.py`.

**How it showed.** The controllers had no quorum, the forwarder restarted on its own disk, and the link shrank. The site sent 23,400 kbit/s into 9,000 until the quorum was back.

**Cause.** The disk might be an old one that lacks a standby's fallback, whose numbers viewers have heard. So an agent that had ever seen a second one trusted no restarted forwarder. But that second agent was running, and could have said.

**Fix.** An agent says on the roster when the forwarder has all that it has seen delivered. Once every agent that has shared the site says so, in the same life, the table is whole, and either agent may cut. An agent that has left is forgotten only when another has taken its place beside a whole table, since [it may come back unseen](lone-owner-cannot-fall-back.md).

**What is left.** A site that has also lost an agent still waits for the quorum. That note has three failed fixes.

**Tests.** `OwnCutsTest.twoAgentsThatOutliveTheirForwarderCutWithoutAQuorum` and `CuttingTest.soDoesOneWhoseStandbyHasHandedItsCopyBack`. The tests in `FallbackSafeguardsTest` that defeated the earlier fixes pass unchanged.
