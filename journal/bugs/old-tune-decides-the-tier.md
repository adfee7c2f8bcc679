# A tune that was 12 s old decided the tier

**Found by** the model tester `player-fixes3`. It came with [the cap on an undated tune](tune-after-a-pause-loses-its-report.md).

**How it showed.** The last byte of a tune was held up for 12 s, or the agent was paused for that long. The answer called the report too old, and yet its 2,800 kbit/s put the viewer on the tier of 2,000. No decision may rest on a measurement over 5 s old.

**Cause.** The cap used any undated bandwidth whose stated `age_ms` was small, whatever its time on the way.

**Fix.** The cap is deleted, so the link filter is again the only way by which a figure reaches a decision. The bug that the cap was for is narrowed by keeping the bound on a tune's age tight, which guesses nothing.
The agent closes an HTTP connection after a leave, and after a call without a report from a player that has no channel. The next tune then comes on a new connection, and is dated from its opening. On a socket, a leave starts the pings again.

**Rejected.** Dropping the cap only when the request's first byte came over 5 s ago would pass the first case. But a whole request that is held up for 12 s looks just like a prompt one after 12 s of silence, so the cap would still use old figures.

**What stays.** An undated tune loses its bandwidth if its connection has stayed open and idle for about 4 s. That is so for a player that stops reporting without leaving, and for a spare connection in the pool of a browser or a proxy.
Such a viewer may start above its link, until its reports lower it. By the two runs above, no rule can use that figure and keep the 5 s rule.

**Cost.** A join from a menu opens a new connection, with a TLS handshake. A socket whose player has left is pinged every second.

**Tests.** `WebPlayersTest.aTuneThatWasHeldUpIsPlacedWithoutItsBandwidth`, `aTuneFromAMenuIsMeasured` and `UndatedReportsTest.aSocketIsPingedAgainOnceItsPlayerHasLeft` all failed before.
`WebReportsTest.aTuneOfAWatcherThatHasStoppedReportingIsMeasured` shows what stays, and is expected to fail.
On a real cluster the tester's script passes in both cases, and so does the earlier script of a tune from a menu.

## It came back, and was fixed again

[The rule for undated reports](../undated-reports.md) took every late tune as new, so that a watcher's tune on an idle connection would not start above its link. A model that listed the promises found that (Y9).

The two bugs had been traded for each other three times, as if the only choices were the figure and a guess. There is a third. A tune whose connection shows that its report may be too old now starts on the lowest tier, unless another report is fresh. That uses no measurement, and fits any link. The closing of connections and the pings after a leave are back, so that a tune from a menu is still measured.

**Cost.** Such a player has the lowest tier until it reports again. A tune that no connection can time, as behind a proxy, is still taken as new, and that is a known issue.

**Tests.** `WebReportsTest.aTuneThatWasHeldUpStartsOnTheLowestTierWhateverItsBandwidth` and `aTuneOfAWatcherThatHasStoppedReportingStartsWithinItsLink` replace two that accepted the old figure, or demanded it.
