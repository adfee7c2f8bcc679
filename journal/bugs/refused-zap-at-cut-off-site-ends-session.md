# A refused channel change at a cut-off site ends the session later, while it plays

**Found by** the tester `players`, a model, as players-3. At a cut-off site a box or phone tried another channel for over 10 s, was refused, and went back to its own, which played. When the site returned, the session ended as "it left". A phone whose ticket had expired could not return, and a box at a full site lost its room. A box that was switched off and on did the same.

**Cause.** The relay leaves 10 s after a refused change, and 2 s after a box has gone. The agent keeps a leave waiting for as long as it takes, since a player that closes asks only once. So a wish that the device had long given up was carried out.

**Fix.** A relay does ask again, so its leaves are now `tentative` (`Viewer.tryToLeave`). The agent refuses those for an obstacle, as it does a join, and the relay repeats one only while it still wants to leave. These refusals are left out of the counts and the history.

**Not taken.**
- Sending no leave after a `CUT_OFF` misses the box that is switched off and on.
- Superseding the waiting leave with a request for the held channel fails for an expired ticket, which `RequestDesk` refuses before it reaches the queue. A relay that takes over would not know of the leave either.
- Deciding by `Session.relayed` goes wrong for a viewer with two players, since the last Hello sets it.

**What stays.** A leave that the agent had begun to store before it noticed the cut-off is carried out on the site's return. Its device had really gone by then. If it has come back, the relay joins again at once.

**Tests.** `RequestsTest.aTentativeOneIsRefusedAndHasNoEffect` failed without the agent's part, and both cases of `BoxesTest.aBoxThatComesBackToItsChannelInACutOffKeepsItsSessionAfterwards` without the relay's. The tester's script passes on real processes, for a phone and with `--box`.

**Cost.** One field in the viewer protocol. After a cut-off, the room of devices that have gone is free up to 4 s later. Each of them costs a request every 4 s meanwhile.
