# The relay retuned and ended another player's session

**Found by** the `players` tester, a model, with `relay-ends-another-players-session.py`.

**How it showed.** A viewer that went from its phone to a web player was tuned back, and then ended. One call with an expired ticket ended a session too.

**Cause.** `ProxyViewer` was written for boxes, whose viewers nobody else speaks for.

**Fix.** It leaves only a session in which its own request was admitted, or which it has from the last relay. A phone whose channel is changed by another gives up without leaving. A lapsed ticket starts nothing.

**Still open.** If the other player joins the same channel, the relay hears nothing of it, and leaves 15 s after the phone. Only the agent can tell, by knowing who asked last.

**Test.** `PhonesTest.aSessionThatAnotherPlayerHasTunedIsLeftToIt` and the two after it.
