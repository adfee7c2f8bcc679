# The relay retuned and ended another player's session

**Found by** the `players` tester, a model, with `relay-ends-another-players-session.py`.

**How it showed.** A viewer that went from its phone to a web player was tuned back, and then ended. One call with an expired ticket ended a session too.

**Cause.** `ProxyViewer` was written for boxes, whose viewers nobody else speaks for.

**Fix.** It leaves only a session in which its own request was admitted, or which it has from the last relay. A phone whose channel is changed by another gives up without leaving. A lapsed ticket starts nothing.

**Left for later:** a player that joins [the same channel](relay-ends-a-session-on-the-same-channel.md).

**Test.** `PhonesTest.aSessionThatAnotherPlayerHasTunedIsLeftToIt` and the two after it.
