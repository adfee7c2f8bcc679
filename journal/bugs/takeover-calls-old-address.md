# A new owner called a viewer at its old address

**Found by** the `record` and `clients` testers, both models (`takeover-calls-old-address.py`, `standby-keeps-old-address.py`).

**How it showed.** A viewer changed address, and its owner followed it. The owner was killed, and the viewer heard of a cut's move 13 to 20 s after its group had closed.

**Cause.** A standby preferred a check-in's address to any brief's, however old the check-in. Behind a NAT that gives each destination its own port, that is right, since the owner's address is of no use to another agent.

**Fix.** The standby keeps both and writes to both (`TwoAddresses`), until the next check-in replaces them. The owner also names the standby under a new `id` when it sees a viewer move, so that the viewer checks in at once. Only that opens the NAT of the new address.

We considered dating both addresses and keeping the later. The dates are on different owners' clocks after a takeover, and the later one is still the wrong one behind such a NAT. Calling both needs no judgement.

**Tests.** `InheritedFactsTest.aViewerThatMovedSinceItCheckedInHearsTheNewOwner`, whose client does not check in again, and `aViewerBehindANatChecksInAgainWhenItMoves`.

**Cost.** Two notices and a check-in for each change of address. A viewer with two addresses is left out of a fallback's sealed burst, and is told singly just after it.
