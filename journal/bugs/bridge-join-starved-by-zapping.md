# An admitted viewer waited for its group as long as others changed channel

**Found by** the `network` tester, a model.

**How it showed.** At a full site behind a switch without fast leave, a `basic` viewer changed channel once and was `watching`. Its line carried nothing for 26.6 s, while three `standard` viewers changed channel every 2 s.

**Cause.** A join waits until a left group has drained. `UpstreamMemberships.admit` sorted the waiting joins by priority at every step, so each newer join of a higher priority took the room that had just come free, and soon left a draining group of its own. Each drain was bounded, but no wait was.

**Fix.** Joins are served in the order in which they came, and priority only breaks ties. All wanted groups fit the budget together, so a join that nobody passes fits as soon as the groups that were left before it have drained, which takes 3 s at most.

The tester proposed to serve first only those that have waited for one drain. That bounds the wait at two drains, and needs two orders. It would also have missed a second way to starve, which showed when I tried to prove the bound: a group that was wanted again while it drained was rejoined at once, outside the queue. One viewer that flips between two channels thus held the room of both for ever. Such a group now takes its turn too.

**Test.** `DrainingGroupsTest.aJoinWaitsForOneDrainHoweverOthersChangeChannel`, with a neighbour that goes round two channels, and round many.

**Cost.** A high priority's join can wait behind a lower one's, for one drain at most. Going straight back to a channel at a full site may wait too.
