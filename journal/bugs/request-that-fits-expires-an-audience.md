# A request that fitted ended an absent audience's sessions

**Found by** the model tester `last-fixes3`. It came with [the fix for an audience that was switched off](switched-off-audience-keeps-its-room.md), and `never_dropped` had been narrowed for that fix.

**How it showed.** Eight viewers were out of reach for 290 s, and one request got through at 275 s. All eight expired if it was a join that fitted once they went down a tier, a change of channel that freed what it took, or a join above the whole budget.

**Cause.** The agent guessed twice. `leastKbpsAsked` guessed what the planner would decide, and both of its prices were wrong. `Absence` guessed that viewers which had not come back within 3 s of a newcomer were switched off.

**Fix.** Both are deleted, and the promise has its old words again. No request ends anybody's session.

**A lead that we did not take.** The absent could have been given up only after the controllers had really refused a request for its budget. That mends the price, but not the second guess: a fault that spares one newcomer would still drop a whole audience. Parking the absent instead would take their pictures all the same.

**Cost.** The older bug is open again. A join can be refused for the room of viewers that were switched off together, whatever its codec. A refusal is explicit and can be tried again, while a dropped viewer that cannot reach its agent stays dark.

**Tests.** `StrandedViewersTest.aChangeOfChannelThatFreesWhatItTakesEndsNoSession`, which was expected to fail before, and `aJoinTakesNoRoomFromAnAudienceThatMayBeOutOfReach`.
