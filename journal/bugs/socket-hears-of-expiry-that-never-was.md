# A socket player that never watched heard that its session had expired

**Found by** the model tester `player-fixes`. It came with [the fix that tells a socket of its expiry](socket-misses-expiry.md).

**How it showed.** A page of 0.4.0 whose first join was refused, or that reported before it tuned, got `ended` with the reason `expired`.

**Cause.** Such a page does not say what it holds, and the agent took any report without a session for that of a sleeper.

**Fix.** Every agent of a site remembers the last 100,000 viewers whose sessions expired (`ExpiredViewers`), and tells those.
An agent that started later than the site cannot know of earlier expiries. It tells a socket that has sent ten reports and has asked for nothing.

**What stays.** At such an agent, a page without `after` that idles in a menu and reports sends the very bytes of one that has slept, so no answer is right for both.
We chose the harmless error: the idle page hears that it has no session, which is true, with a reason that may not be. The other choice leaves the sleeper with a dead picture for good.

Two ways out were weighed again, and not built. The ledger could save who has expired, so that a new agent knows. That is up to 800 KB more in each site's snapshot and new saved state for every restore and roll-back, and it only moves the limit:
data of 0.4.0 has no such list, and a bounded list forgets, after which the two pages are alike again. Or the guess could leave out its reason. But the idle page would still hear `ended`, and a sleeper that joins again only on `expired` would stay dark.
A page ends the doubt by sending `after`, as the example does.

**Tests.** `WebSocketsTest.aSocketThatNeverWatchedHearsOfNoEnd` and `aSocketThatOnlyReportsIsToldOfAnEndThatANewAgentMayHaveMissed`, and
`ConnectedViewerTest.aPlayerThatDoesNotSayWhatItHoldsHearsOfAnExpiryLongPast`. They replace the last part of `aPlayerWhoseSessionIsForgottenHearsThatItHasEnded`, which expected the bug.

**Cost.** Up to 4 MB for a site. After a restart of all its agents, a sleeper without `after` is told 10 s later.

`WebSocketsTest.aSocketThatNeverWatchedHearsOfNoEndFromANewAgent` shows what stays, and is expected to fail. It cannot pass together with the test of the sleeper.

**How it ended.** The guess after ten reports [is deleted](../undated-reports.md), with the test that demanded it.
