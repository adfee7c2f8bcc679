# A viewer behind a NAT does not hear a new owner

**Found by** the project's own records (K44). It is open.

**How it shows.** The owner dies, and another agent delivers a move. A viewer behind a NAT that has never written to that agent does not hear of it. Either its client does not check in, or the agent started only after the site's only one had died.

**Why the site cannot mend it.** The NAT lets in only what comes from an address that the viewer has written to, and no living agent has such an address. A viewer that was given a host name finds the new agent once the name points to it.

**Tests.** `InheritedFactsTest.aViewerBehindANatThatHasNotCheckedInHearsTheNewOwner` and `aViewerBehindANatHearsTheAgentThatReplacesItsOnlyOne` are expected to fail.
