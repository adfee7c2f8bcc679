# Handoffs ignored a port's rate

**Found by** the `planner` tester, a model (`handoffs-overfill-port.py`). After a cut, three raises sent 27 Mbit/s into a port of 20 for a second.

**Cause.** The forwarder grants handoffs, and knew only the uplink's room.

**Fix.** Each install carries the network's rates of ports. The forwarder grants a handoff only if its viewer's ports have room, and ends one whose room a later record needs (`PortLoads`).

A mark on each move, as the tester proposed, cannot cover a join that comes during the handoff. Rates in the ledger's tiers would give every site a lineup of its own.

**Cost.** While a handoff is wanted or runs behind a rated port, each install walks the site's table once.

**Lines that only reports measure** were left out at first. The `audit` tester, a model, then saw 15 Mbit/s sent into one of 12. The forwarder cannot know such a rate, and a cut is planned without reports, so screens that share such a line now get no handoff. They are swapped in one step even where the line is ample, and an install that wants a handoff for a screen with a port counts the site's ports once.
A mate that first joins during a lone screen's handoff does not end it, since every join would pay for that count.

**Test.** `ForwarderTest.aHandoffNeedsRoomOnItsPortToo`, and `PonPortTest` under the checker.
