# An undated web report raised a viewer, however late it came

**Found by** the project's own records.

**How it showed.** Reports of a fast link that had been held up for 8 s raised a player.

**Cause.** A report without `clock` and `measured_ms` was dated on arrival.

**Fix.** It is dated at the earliest time at which it can have been sent. Over HTTP that is the opening of its connection, or the last response on it. On a socket the agent answers each such report with a ping, and a message that follows a pong was sent after that ping.

Dating a socket's report by the arrival of the one before it was rejected: after a stall, only the first of the burst would look old.

[A later fix](undated-web-reports-are-dropped-silently.md) keeps the bound tight for players that report seldom, and extends it to CMCD and to the wait before a connection is accepted.

**What stays.** The agent cannot see a wait in front of a proxy, the delay of a socket that answers no ping, or the age of the samples behind a CMCD player's `mtp`. Nothing that reaches it differs between a prompt call and a late one.

No fix is possible for that. In one run a player measures at 0 s, and a proxy holds its call until 8 s. In the other it measures at 8 s, and the proxy is prompt. The agent accepts a connection at 8 s, and reads the same bytes, in both.
The manual of 0.4.0 promises that the second player is raised, and the 5 s rule forbids raising the first. Earlier calls do not help: a queue that delays all of them alike keeps their spacing.
Only something in the call that the agent has lately issued could bound its age, and that is what `clock` and `measured_ms` are. The same two runs, with the wait inside the player, cover `mtp`.

**Test.** `UndatedReportsTest`, and a script that holds reports up in a relay.

**Cost.** An undated report on a reused connection counts as a period older. A tune over HTTP after a silence of 4 s on one is placed without its undated measurement.

`WebPlayersTest.anUndatedReportThatWaitedAtAProxyIsTooOld` shows the wait at a proxy, and is expected to fail. The age of the samples behind `mtp` has no test, since it is in no input of the agent.

**How it ended.** A report whose age has no bound [can only lower](../undated-reports.md).
