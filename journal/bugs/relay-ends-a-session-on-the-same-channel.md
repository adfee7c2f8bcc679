# The relay ended a session that another player had joined on the same channel

**Found by** the `players` tester, a model. It is what [the first fix](relay-ends-another-players-session.md) left.

**How it showed.** A viewer stopped its phone and went on with the same programme in a web player. 15 s later its session ended as `left`.

**Cause.** The agent tells only the player that it heard last, and an assignment on the same channel looks like any move. The relay cannot know that it was replaced.

**Fix.** The agent decides. A leave may name the admission that it ends (`ends_key`), and is refused if the ledger has a later one. The ledger kept that key already, so it holds across agents' takeovers, and the notes carry it to the next relay. Boxes leave without it, since nobody else speaks for them. Putting the key into assignments lost on reading, since the other player could still join between the relay's last news and its leave.

**Cost.** If the other player vanishes without leaving, the session lasts its 260 s. An agent of 0.6.0 ignores the key.

**Test.** `RequestsTest.aLeaveThatNamesItsAdmissionEndsNoLaterOne` and `PhonesTest.soIsOneThatItHasTunedToTheSameChannel`.
