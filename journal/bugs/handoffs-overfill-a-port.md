# Handoffs ignored a port's rate

**Found by** the `planner` tester, a model (`handoffs-overfill-port.py`). After a cut, three raises sent 27 Mbit/s into a port of 20 for a second.

**Cause.** The forwarder grants handoffs, and knew only the uplink's room.

**Fix.** Each install carries the network's rates of ports. The forwarder grants a handoff only if its viewer's ports have room, and ends one whose room a later record needs (`PortLoads`).

A mark on each move, as the tester proposed, cannot cover a join that comes during the handoff. Rates in the ledger's tiers would give every site a lineup of its own.

**Cost.** While a handoff is wanted or runs behind a rated port, each install walks the site's table once. Lines that only reports measure still get handoffs without regard to their room.

**Test.** `ForwarderTest.aHandoffNeedsRoomOnItsPortToo`, and `PonPortTest` under the checker.
