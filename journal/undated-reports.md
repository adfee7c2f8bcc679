# What an undated web report may do

**The problem.** The agent bounds the age of a report without `measured_ms` by its connection. That bound was wrong behind a proxy and on a socket that answers no ping, so an old report could raise its player. Where the bound was right but loose, a tune lost its `bandwidth_kbps`, and its player started above its link.

**The plan was to delete undated reports,** as something kept for pages of 0.4.0, and to let undated CMCD only lower. We read the manual of 0.5.0 first, and the premise was wrong. Its first example is an undated tune, its table of calls gives `/v1/report` without a date, and it had no way at all to date CMCD in site time.

| Option | A late report | A player that follows the manual of 0.5.0 | Code |
|---|---|---|---|
| Refuse undated reports | Does nothing | Cannot report, and is never lowered on a failing link | The pings, the pace and the bound go |
| Let every undated report only lower | Raises nobody | Stays low after every cut, until it changes channel. That needs no fault. | The same |
| Let it only lower where the bound does not hold | Raises nobody | Is unchanged, unless it reports by HTTP through a proxy | The pings and the pace stay |

We took the third. The first two trade an error that needs a stalled proxy, and that mends itself in seconds, for one that every such player meets after every cut.
Behind a proxy we did accept that price, since the 5 s rule cannot be kept there in any other way. The upgrade is to repeat two values from the last answer.

**The design.** There is one rule. An undated report that may be too old is taken as new, and for as long as it is in the filter, the viewer's ceiling on its channel is the tier that it holds. A join or a change of channel is a guess in any case, so it uses the report as it is.
A call through a proxy, known by any of four headers, may be of any age. A socket that has answered no ping dates from its opening. That replaced the closing of connections, and the pings, for the sake of a later tune.

**One rule was one too few.** A tester paused an agent for 8 s, and the reports that had waited in its sockets lowered a player from 6,000 to 1,000 kbit/s. Release 0.5.0 ignored those, as the promise demands. So a report that its connection can time, and that is late, again does not count.
Only one that nothing can time is taken as new. Ignoring those too would leave a player behind a proxy on a failing link for good.

We later [did ignore them](bugs/late-report-at-a-proxy-lowers-its-player.md), since the promise has no exception for moves down.

**What we tried on paper, and dropped.**

- *Cap the reported bandwidth at the tier held.* It needs no state, but a shared line would read that as its whole rate, and each change of channel would step the viewer down.
- *Pass on only the reports that are below the tier.* The window would then hold only a link's bad seconds, and a lone blip would lower.
- *Believe a CMCD `ts` that agrees with the agent's clock.* We wrote this one. The test of real players has a television whose clock is an hour slow, which would never have been raised, and a clock that is ahead would have hidden a wait. So CMCD got `clock` and `sent_ms`, and the set-ups read the site's clock every 10 s.

**What no agent can see.** A wait inside the player, a proxy that ends HTTP and adds no header, and the samples behind `mtp` leave no trace in a call. They are the player's statement, as `measured_ms` is, and the manual says so. A late report can still lower its own player.

**Sockets without `after`.** A new agent took ten reports without a session for a sleeper, and told idle pages of an expiry that never was. The guess is deleted. We did not make `after` compulsory, since the manual's own hello has none, and a page that never sleeps gains nothing by it.

**Tests.** In `WebReportsTest`, `anUndatedReportThatMayHaveWaitedAtAProxyLowersButDoesNotRaise` replaces an expected failure whose proxy added no header, and `aTuneThatWasHeldUpIsPlacedWithinItsBandwidth` one that demanded the guess. `tools/rechecks/report-that-waited-at-a-proxy.py` uses the real proxy.

The wait that no agent can see was for a while stated as a limit. Its script sent the same bytes at the same times as a prompt player, so only refusing every undated raise could have passed it. It breaks promise 5 all the same, so [a second reading](reading-the-switch-over.md) put the script and the known issue back.

## Counting none: built and reverted

The commit "Count no undated web report" answers every undated report with `unmeasured`. The expected failure, `WebReportsTest.norDoesOneFromAProxyThatAddsNoHeader`, then ceased to show. Six other cases of that class failed, all of prompt players with no fault, among them every CMCD player that sends no `clock`. Such a player is then never lowered on a failing link, and never raised after a cut.

**Why nothing lies between.** Take a player that follows the manual of 0.5.0 or 0.6.0, and sends `{"bandwidth_kbps": 900}` as soon as it has measured. Take another that sends the same bytes at the same moments, but measured each 10 s earlier, and does not say so in `age_ms`. Both answer every ping and redirect alike, since the wait is over before the call begins. The agent's input is the same, so it moves both or neither. Moving both breaks the 5 s rule for the second, and moving neither stops the first from working as its manual says.
So the bug can be ended only by breaking released players. It stays a known issue, since a later release may choose to do that.
