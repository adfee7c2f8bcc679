# Agents with two forwarders took a site from each other for ever

**Found by** the `upkeep` tester, a model (`move-to-another-forwarder-never-settles.py`).

**How it showed.** A site was moved to an agent with another forwarder, and changed owner 24 times in 20 s.

**Cause.** An agent takes an owner that never appears on its forwarder's roster for dead, and the controllers granted any claim that named the present epoch as failed.

**Fix.** A claim says if its agent has never met the owner. The controllers refuse such a claim while they hear that owner and it reports a forwarder.
The tester proposed recording the forwarder's name in the ledger. That changes a stored record, and two forwarders may share a name. The owner's digests already say all that is needed.

Refusing alone left the viewers with the old agent, which knew of no living owner to send them to. It now takes the refusal as that news, redirects them, and logs the cause.

**Tests.** `SiteProtocolTest.anOwnerThatItsRivalHasNeverMetKeepsTheSiteWhileItHasAForwarder`, and `UnservedSiteTest.anAgentThatLosesItToOneBehindAnotherForwarderSendsItsViewersThere`.

**Cost.** An owner that dies before its standby has ever seen it is replaced after 1.5 s of silence. Controllers or agents of 0.4.0 behave as before.
