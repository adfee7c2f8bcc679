# A change of channel landed far above the viewer's link

**Found by** the model tester `tester-decision-fixes`. 0.4.0 has it too.

**How it showed.** A viewer that reported 600 kbit/s left a channel whose lowest tier is 3,000, and got 3,000 on a channel that has 400. A neighbour was lowered for it. Both were right again within 2 s.

**Cause.** `LinkFilter.stateForRequest` never went below the tier of the old channel. It flagged the state as unproven, which `Draft.seatFor` ignored. A paced viewer that overflowed had the same fault, without the flag.

**Fix.** If every fresh report is below the tier held, a request for another channel gets the state that a survey gives a starved viewer. The filter does this, and not the planner, since only the filter knows how far the reports reach.

**Cost.** A survey sits out short outages, because a move is dear. A change of channel is a switch anyway, so it does not, and a viewer that changes channel in an outage starts low. No hold-down follows, so it is raised as soon as its reports allow.

**Test.** `LinkFilterTest.aTierThatTheLinkDoesNotCarryIsNotTakenToAnotherChannel`. The tester's script passed on real processes, and is deleted.
