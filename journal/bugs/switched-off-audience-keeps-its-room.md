# An audience that was switched off keeps its room, and the next join is refused

**Found by** a model, as an unconfirmed lead from reading `SilenceWatch`. The fixer `sites` showed it on real processes. It is open: a fix was built, mended once, and deleted.

**How it showed.** Five viewers filled a site's budget, and were switched off together. After 280 s all five still had their sessions, and a newcomer was refused for `BUDGET`. It would have been for another 260 s. With four viewers all is well.

**Cause.** It came with [the fix for viewers that cannot reach their agent](viewers-cannot-reach-their-agent.md). The clock stands still while nobody is heard, and that time was forgiven for good as soon as anybody was. But a newcomer shows only that the path works now, and not that it ever failed.

**The fix that failed.** `Absence` kept the time that was not counted. A member that goes on without a request shows that the path was at fault, and the time is forgiven as before. If there is no such witness 3 s after the first viewer is heard, and a waiting request may need the room, the time counts. The request waits for that, and goes behind the expiries.

**What we weighed.**

- Counting the time as soon as a newcomer is heard is simpler. But a web player's connection can take a minute to notice that a path is back, so we end such sessions only when somebody would pay for keeping them.
- Taking any returning member for a witness fails in the commonest case, in which last night's box is the first to be switched on. So one that asks for a channel is none.
- The same design could serve fewer than five viewers, by stopping the clock whenever nobody is heard. The last viewer of every evening would then hold a group on the uplink all night, with no alarm, against the documented 260 s. We left that.

**Two regressions,** which the model tester `site-fixes3` found.

- A request was priced at its channel's top tier, even if that channel was carried. So one datagram that needed no room ended the sessions of a whole audience that was only out of reach (`needless-request-expires-an-audience.py`). Ending sessions cannot be undone, so the doubt must go the other way: a request is now priced at the least that it can add. A newcomer may thus start low beside absent viewers, until its own presence has let them expire.
- Someone who watched for 5 s during the absence was not among the absent, and kept its room (`visitor-keeps-its-room.py`). `Absence` now notes each stop of the clock, and gives each member the time that was uncounted since it was last heard.

**Why it was deleted.** The second price [dropped sessions too](request-that-fits-expires-an-audience.md), and no price could have been right.

**Why no fix is possible.** Take five viewers that fill a site and fall silent together, and a newcomer at 280 s. In one history they were switched off. In the other they still watch, and their path to the agent is broken while the newcomer's is not. The agent, the forwarder and the controllers get the same input in both. The newcomer fits only if the five lose their groups, which `never_dropped` forbids in the second history. So it is refused in both.

**How it ends.** `viewers_silent` stands meanwhile. The absent expire once other viewers have been heard for about 280 s, [not counting gaps of 15 s or more](one-datagram-expires-an-audience.md). Anybody who watches does that, and so does a newcomer that keeps asking. A box that is switched on again frees its own room when it tunes.

**Tests.** `StrandedViewersTest.anAudienceThatWasSwitchedOffTogetherGivesItsRoomToTheNextJoin` is expected to fail. `aJoinTakesNoRoomFromAnAudienceThatMayBeOutOfReach` gives the same input and wants the opposite. `aNewcomerThatKeepsAskingGetsTheRoomOfAnAudienceThatWasSwitchedOff` shows the way out.

**How it ended.** It is a stated limit, now [for any number of viewers](../silence-needs-a-witness.md). The two expected failures are deleted. The tests that give the same input and want the opposite stay.
