# A phone whose ticket was shut out streamed on

**Found by** the `homes` tester, a model, with `shut-out-phone-streams-on.py`.

**How it showed.** A phone's key was retired, and its viewer tuned another player with a new ticket. The phone went on getting its channel, for as long as a neighbour kept that on the uplink. So a leaked address could not be thrown out.

**Cause.** The agent rightly tells such a ticket nothing more, and the relay went by its last assignment. An expired ticket even got the same Welcome as one that may watch on.

**Fix.** That Welcome now says `shut_out`. A retired key gets only hints, which anyone can cause by showing a false ticket for that viewer, so they count only if they go on for 2 s without a Welcome. Either ends the stream, and leaves the session alone.

**Test.** `PhonesTest.aStreamEndsOnceTheAgentNoLongerHonoursItsTicket`, with a scripted agent.
