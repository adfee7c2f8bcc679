# A cleared override stayed if the agent came up before the forwarder

**Found by** the `site` tester, a model (`cleared-override-stays.py`).

**How it showed.** After a machine's restart, clearing an override to `critical` succeeded, and the viewer, whose ticket had expired, stayed `critical`.

**Cause.** The forwarder's note holds the keys and the facts about members, and one test decided both: an owner with keys read no note. An agent that was granted the site before it saw the forwarder skipped the facts, and then overwrote them.

**Fix.** The facts are read from every note until the agent has caught up as the owner, whoever gave it its keys. Their rows are matched to the note's own overrides, which need not be the agent's.
The opposite mistake was there too: a standby took the note of a forwarder's old disk, keys and all. A note is now ignored if its table is earlier than the agent's.

**Test.** `PriorityChangeTest.soDoesOneWhoseAgentHadTheSiteBeforeItsForwarderWasBack`. The fix costs nothing.
