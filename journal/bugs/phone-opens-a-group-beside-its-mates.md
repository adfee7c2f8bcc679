# A basic phone on a critical TV's channel lowered that TV for good

**Found by** the `audit` tester, a model. The TV had 5,000 kbit/s on a port of 5.5 Mbit/s. The phone could have shared that group for nothing, but opened the lowest one, and the TV fell to 2,500. On a wider port, a premium phone stayed on its lowest tier beside such a group.

**Cause.** A line reached the planner only as a ceiling, which includes every tier below it. A phone takes the cheapest tier at its goal, so a mate's dearer group could not be offered to it.

**Fix.** A state or a request can now say that the screen shares the group at its ceiling, and the planner then counts only that tier as its goal. When a step of the line's division does not fit, it tries again with the channel's equal and lower priorities riding along, and then tries a higher group that the line carries anyway.

Barring the lower tiers would have been simpler. But when the budget lowers the TV, the phone must be able to follow it. The mark takes the place of the state's loss, since no bit was free, and a rider's loss must not split the group anyway.

**Tests.** Three in `LinePriorityTest`, from `aPhoneJoinsItsMatesGroupWhereOneOfItsOwnHasNoRoom` on. The tester's two scripts pass.
