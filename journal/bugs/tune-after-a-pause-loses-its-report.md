# A tune after a pause loses the bandwidth that it carries

**The cap below broke the 5 s rule, and was undone**, with its test. [The tester's own proposal took its place](old-tune-decides-the-tier.md), and that entry says what is still open. The rest is the record of the first attempt.

**Found by** the model tester `tester-player-fixes`. It came with the dating of undated reports, and 0.4.0 does not have it.

**How it shows.** A player left, stayed 6 s in a menu, and tuned on the same connection with `bandwidth_kbps` 2800. It was admitted at 7,800 kbit/s.

**Cause.** The tune is dated from the connection's last response. `SocketPings` stops for good after one dated report, and an HTTP connection is closed only for seldom reports.

The deeper cause is that dropping a doubtful report is not the safe side for a tune. An unmeasured viewer comes to a channel with no ceiling at all, so less knowledge gave a higher tier.

**Fix.** The bandwidth in an undated tune stays with the request as a cap (`PendingRequest.capKbps`). It is used only if the viewer has no fresh measurement, and only for another channel than its own, where it can do nothing but lower.
It never enters the link filter, so no later move rests on it. A figure whose own `age_ms` is beyond the window is known to be old, and is still dropped, as is one that is dated and old.

**Rejected.** The tester proposed to resume the pings and to close the connection of a viewer that is not watching. That is two more special cases, and it misses a watcher that dates its reports and not its tunes, a proxy's pooled connection, and a first call for the clock.
Our first sketch capped every request. But a fresh-looking state on the viewer's own channel is a way up, which `Draft.mostForAskerKbps` denies only to the unmeasured.

**Cost.** A tune that really was held up can start its viewer too low, until its reports raise it. Strictly, that placement uses a figure that may be over 5 s old, though only downwards. The answer still says `unmeasured`.

**Test.** `WebPlayersTest.aTuneThatMayBeOldIsCappedByItsBandwidthAndRaisesNobody`. The tester's script passed on a real cluster, over HTTP and on a socket, and was deleted.
