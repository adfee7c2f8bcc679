# A shard that loses its leader while it is moved

**Found by** the project's own records.

**One failure is no bug any more.** `InterruptedMoveTest.theMoveEndsWithoutALeaderThatDies` kills the leader at each of a move's three steps, after none, one or two replicas have heard of it, for a shard and for the directory, and whether or not the leader is the one that leaves.
All 36 moves end without it. They needed no change beyond [the earlier one](crash-during-add-strands-shard.md).

**Two failures stay.** Between the promotion and the drop there are four voters. If the newcomer and another die then, two of the old three are alive, yet they must wait for one of the dead. They cannot know that the drop was not committed by the other two and one of themselves on a disk that is now old.
Dropping before promoting would pass through two voters, where one failure stops the shard. [Other ways](../model-and-moves.md#two-of-four-voters) were unsafe in the model. The window is about 100 ms, and nothing is lost.
`theOtherTwoGoOnIfTheLeaderAndTheNewcomerDieAtItsPromotion` is the expected failure.

**A bug beside it,** from a lead of the model tester `replicas`. `cluster gone` counted a newcomer that had no vote yet. So it let a second replica of three be given up while the first was being replaced, which would have stopped the shard for ever.
It now needs a majority of the replicas from before the move too. `aNewcomerWithoutAVoteDoesNotLetASecondReplicaBeGivenUp` shows it.

**A lead that was no bug.** An append cannot pass a link's 64 MiB, since `Messages` ends it after 512 KiB. `PeerLinksTest.aFollowerIsSentALongLogInFramesThatALinkCanCarry` shows that.

**How it ended.** What is left is [a limit](../limits.md), with a test of what does hold.
