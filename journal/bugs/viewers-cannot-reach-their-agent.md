# Viewers that could not reach their agent expired, or heard of no move

**Found by** the project's own records.

**How it showed.** The path from a site's viewers to its only agent failed for 260 s, while video still flowed. Every session expired. With a standby in reach they stayed, but a viewer that was moved never heard of it, and so lost its picture.

**Cause.** The agent cannot see its own path. A viewer that cannot reach it and one that is switched off both send it nothing.

**Fix.** The agent takes the audience as its witness. If five or more viewers fall silent within 15 s and nobody is heard after them, no time counts until somebody is. The 20 s that it took to notice are then left out too.
A standby tells a viewer of its moves while the owner calls that viewer silent: at once, and in answer to each check-in.

**Why not for any number of viewers.** `RestartsTest.aViewerExpiresAfter260SecondsOfSilenceAndNotBefore` and the test that is still marked as a known bug give the agent the very same input, and want opposite results. Stopping the clock whenever the whole site is silent would pass the second. But then the last viewer of an evening, who closes a tab without leaving, would hold a group on the uplink until the next viewer had watched for 260 s. That is plain use, and the other is a fault of over four minutes. Five is the number at which `viewers_silent` rises, so the clock never stands still without an alarm.

**Cost.** After a power cut in a building, its sessions and groups stay until some viewer has been heard for 260 s. That can refuse honest joins, and [cannot be mended](switched-off-audience-keeps-its-room.md).

**What is left.** Up to four viewers of an only agent still expire. A move in the first 20 s of such a fault waits for the viewer's next check-in. A viewer behind a NAT that has written to no living agent cannot be reached by any, and neither can one whose address no living agent has learnt. Only the viewer can end that, by checking in or by resolving its agent's name again, and the library does both.

**Tests.** `StrandedViewersTest.anAudienceThatCannotReachItsOnlyAgentOutlastsThatAndItsRestart`, `viewersThatAreSwitchedOffOneByOneAllExpire` and `aViewerThatReachesOnlyTheStandbyHearsOfItsMoves`.

**How it ended.** The threshold of five is gone, and the promise has its words back. See [silence needs a witness](../silence-needs-a-witness.md).
