# A phone takes the channel back from another player, and then ends its session

**Found by** the tester `players`, a model, as players-4, with no fault. A phone on channel 1 tried 2, was refused, and went back. The viewer's TV then tuned 2. The relay tuned back to 1 at once, and ended the session when the phone closed.

**Cause.** `ProxyViewer.asked` was the channel of the last request, whatever had become of it. So `onAssignment` took the TV's move for its own.

**Fix.** `OwnRequests` keeps a channel with each request that can still have placed the viewer: the last admitted, and the unanswered ones. `isReplaced` asks it when it is called, so a move that comes while a request is open is judged once that is refused. A request stops counting once the viewer has had its channel and moved on.

**Not taken.** Forgetting `asked` at a refusal misses the move that comes just before the refusal. It also takes the late admission of a request that was abandoned, at a renewal or a relay's takeover, for another player's.

**Tests.** Both cases of `PhonesTest.soIsOneThatItHasTunedToAChannelThatThePhoneWasRefused` failed without the fix. `soIsOneThatItHasBegunOnTheChannelOfThePhonesEndedSession` passed before too, and guards the new design. The tester's script passes on real processes.

**Cost.** None.
