# An exception over a viewer's message stopped the agent

**Found by** reading the code, after `GuardedSite` was built. No input is known that throws.

**Cause.** The UDP port and the web port call a site's `ViewerMessageHandler` directly, and so went round the guard. One site's bad state would have stopped every site of the process.

**Fix.** Both ports report an exception to the lane, which starts that site afresh as for any other failure. A web call's connection is closed, because an error status could be taken for a refusal of a request that may yet take effect.

We weighed dropping only the message. A handler that stops halfway can leave a request half queued, and a fresh start is the path that is already tested.

**Cost.** None without a failure.

**Tests.** `FailedSiteTest.aHelloThatThrowsCostsOnlyAFreshStart` and `aReportThatThrowsCostsOnlyAFreshStart`, and `WebPlayersTest.aCallThatThrowsCostsOnlyAFreshStartOfItsSite`. They plant the bad state, so no script on unchanged programs shows this.
