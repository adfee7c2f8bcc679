# A request for the same channel undid a move down that it crossed

**Found by** the `audit` tester, a model. As links fell to 2,000 kbit/s, about one viewer in ten went from 5,000 to 1,000, back to 5,000, and down again.

**Cause.** A request's state is made for the tier that has been delivered, and its ceiling is never below that. The planner had already lowered the viewer, and took that ceiling for room.

**Fix.** While a move for its link has not been surveyed, asking for its own channel gives a viewer no more than that move does.

**Test.** `RepeatedChannelTest.aRequestThatCrossesAMoveDownDoesNotUndoIt`.
