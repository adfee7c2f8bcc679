# An audience that was switched off kept its room, and the next join was refused

**Found by** a model, as an unconfirmed lead from reading `SilenceWatch`. The fixer `sites` showed it on real processes.

**How it showed.** Five viewers filled a site's budget, and were switched off together. After 280 s all five still had their sessions, and a newcomer was refused for `BUDGET`. It would have been for another 260 s. With four viewers all is well.

**Cause.** It came with [the fix for viewers that cannot reach their agent](bug-viewers-cannot-reach-their-agent.md). The clock stands still while nobody is heard, and that time was forgiven for good as soon as anybody was. But a newcomer shows only that the path works now, and not that it ever failed.

**Fix.** `Absence` keeps the time that was not counted. A member that goes on without a request shows that the path was at fault, and the time is forgiven as before. If there is no such witness 3 s after the first viewer is heard, and a waiting request may need the room, the time counts. The request waits for that, and goes behind the expiries.

**What we weighed.**

- Counting the time as soon as a newcomer is heard is simpler. But a web player's connection can take a minute to notice that a path is back, so we end such sessions only when somebody would pay for keeping them.
- Taking any returning member for a witness fails in the commonest case, in which last night's box is the first to be switched on. So one that asks for a channel is none.
- The same design could serve fewer than five viewers, by stopping the clock whenever nobody is heard. The last viewer of every evening would then hold a group on the uplink all night, with no alarm, against the documented 260 s. We left that.

**Two regressions,** which the model tester `site-fixes3` found.

- A request was priced at its channel's top tier, even if that channel was carried. So one datagram that needed no room ended the sessions of a whole audience that was only out of reach (`needless-request-expires-an-audience.py`). Ending sessions cannot be undone, so the doubt must go the other way: a request is now priced at the least that it can add. A newcomer may thus start low beside absent viewers, until its own presence has let them expire.
- Someone who watched for 5 s during the absence was not among the absent, and kept its room (`visitor-keeps-its-room.py`). `Absence` now notes each stop of the clock, and gives each member the time that was uncounted since it was last heard.

`aRequestForAChannelThatIsCarriedEndsNoSessionAtAFullSite` and `aVisitorDuringAnAbsenceGivesItsRoomUpToo` show them.

**Cost.** Such a request takes up to 3.5 s. After a real fault of the path, an audience loses its sessions if none of it is heard within 3 s of a newcomer that needs its room.

**What cannot be mended.** Until somebody is heard, the agent has the same input as in a fault, so the sessions stay, under `viewers_silent`. A box that wakes and just reports again gives the same input as the end of a fault, so its neighbours get their 260 s. A restart of the agent forgets the uncounted time.

**Tests.** `StrandedViewersTest.anAudienceThatWasSwitchedOffTogetherGivesItsRoomToTheNextJoin`, and the three tests after it. On real processes the join is now admitted after 3.4 s.
