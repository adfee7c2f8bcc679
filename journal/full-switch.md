# A cut always gets through a driven switch

## The fault

The driven plane could give a switch only the whole table. Joins and raises were [tried out first](bugs/refused-join-blocks-a-site.md), so that they could not spoil it. But much else adds entries: an opening's resumptions and stored joins, a cut's lower groups, a catalog and a ports table.
A switch can also come back with less room. Any of those made a table that was refused for ever, and every answer waited behind it. Two patches had each closed one way in.

## The design

**An order that only removes needs no room.** So when the driver keeps refusing the table, the plane orders the part of it that the switch has had, or failing that nothing. The overload ends there. It then adds the rest by priority, half as much after each refusal, until 16 come in a row or 128 in all (`SwitchFitting`).
Every confirmation names the viewers that are left out. Agents do not tell those of their places, and the owner parks them, so the ledger is true again. They resume through the usual trials. While no owner can park them, the plane tries again every 5 s.

A driver that is down must not cost pictures. So it must have answered an empty order between two refusals. Where the first order would darken somebody at a site within its limit, that must happen four times, a second apart.
The first version demanded that answer always, and the random test hung: a switch that holds more than it now has room for may fail empty orders too. So four prompt failures count as well. An outage is unlikely to end within the few milliseconds that the further orders take.

**After a refusal, each record asks for one thing** (`SwitchRoom`): a new group or places in open ones, first for all who want that and then line by line. Only what was refused alone is barred, and what waits takes turns. This replaces the barring of every group and viewer in a refused install.

**A trial is never above a link that has shrunk** ([the bug](bugs/waiting-raise-overruns-a-shrunken-link.md)).

| Weighed by reading, and not built | Why not |
|---|---|
| Let the switch refuse openings and cuts too, and plan those again. | Three planners would each need the rule, a standby's among them. A table that is refused after a restart, or by a switch that has shrunk, would still block the site. |
| Openings resume nobody. | It closes one more way in, and leaves the stored join and the cut. |
| Drivers say whether they are full or down. | It trusts each driver to know, and an empty order shows the same. |
| Drop the stored join that an opening has no room for. | It [may have been answered](bugs/mend-guesses-after-a-lost-table.md). Parking loses no admission. |

## Found on the way

An owner took a switch's refusal of a join for a refusal of the early cut behind it, and counted its forwarder as unfit for early cuts. It no longer does.
While one resumption waited, even for a refused port, every request for a new group was refused. Such a request is now tried if it fits the budget.

The search at first ran to its end on the table that it had begun with. The `rewire` tester, a model, shrank the link meanwhile, and saw the switch raised to six times that link. The search now adds nothing beyond the site's limit, and starts anew at a cut (`DrivenPlaneTest.aSearchForRoomAddsNothingThatHasCeasedToFitTheLink`).

It also gave up altogether at its 16th refusal, so six refused ports parked half of the other viewers, as the same tester showed. Now it only stops halving, and still tries each remaining part once (`FullSwitchTest.manyRefusedPortsParkNobodyOnASoundOne`).

## Cost

Past those bounds, viewers that share a part with a refused port are parked too, and resume through the owner's trials.
A cut that the switch refuses takes a second longer, and its viewers are dark for an order or more. A stored join that has no room after the loss of both forwarder and owner is admitted and then parked.
A web player may hear of the place that it lacks just before it is parked, since its answers are not repeated. For 15 s after a refusal, each request takes a record and a whole plan, and each new group a round trip to the controllers.
A switch that returns from an outage in just those milliseconds is cleared, and has the table again one order later.

## Tests

Four expected failures in `FullSwitchTest` and `DrivenPlaneTest` have lost their marks. New cases cover a refused cut, a switch that has lost room, a site that is cut off, and random restarts.
The driver of `DrivenPlaneTest` now also fails orders that only remove while it is down, as its comment had always said. So does that of `DrivenSwitchTest`, whose cases need a cut that never reaches the switch; with only joins refused, its viewer is now parked. `tools/rechecks/full-switch-blocks-no-cut.py` plays the stories on real processes.
