# A request that fits still ends an absent audience's sessions

**Found by** the model tester `last-fixes3`. It is open, and came with [the fix for an audience that was switched off](bug-switched-off-audience-keeps-its-room.md).

**How it shows.** Eight viewers are out of reach for 290 s, and one request gets through at 275 s. All eight expire if it is a join that fits once they go down a tier, a change of channel that frees what it takes, or a join above the whole budget.
The other way round, an H.264 box is refused for the room of viewers that were switched off, since a channel that is carried in HEVC is priced at nothing.

**Cause.** `AgentRequestQueue.leastKbpsAsked` guesses what the planner will decide. This was its second price, and both were wrong.

**A lead.** Delete the guess. Give the absent up only once the controllers have really refused a request for its budget, and let the retry in. The first request is then refused, and nobody is dropped in vain.
`anAudienceThatWasSwitchedOffTogetherGivesItsRoomToTheNextJoin` must change with that: its case of viewer 1 demands the very expiry that this bug is about.

**Test.** `StrandedViewersTest.aChangeOfChannelThatFreesWhatItTakesEndsNoSession`, which is expected to fail. The codec's case has none.
