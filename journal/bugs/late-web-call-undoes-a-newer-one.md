# A web call that TCP delivers late undoes a newer request

**Found by** the tester `couch`, a model, as couch-1.

**How it showed.** A player gave up a leave during 7 s without Wi-Fi, closed that connection, and tuned on a new one. It was admitted. Five seconds later TCP delivered the old call, which ended the session. After an agent's pause of 40 s, an abandoned tune won and the newest was refused.

**Cause.** A request without an `id` was dated by its arrival.

**Designs that lost.** Dating it by the earliest moment at which it can have been sent would refuse honest requests from any client with a pool of connections, since timing cannot tell those from late ones. Waiting 300 ms for the caller's hang-up breaks no client, but fails if that packet is lost once more.

**Fix.** Only the caller knows whether it still wants the call, so it is asked. If the connection has been idle since before the viewer's last request, the agent answers 307 with the same URL and closes it. A socket gets 503. A paused agent cannot tell how long a new connection has waited, so for 2 s after a pause it drops a call whose caller has hung up.

**A regression.** The first version dropped every such call, pause or none. The tester `lodger`, a model, found as lodger-2 that a player which posts its leave and exits then kept its room for 260 s.

**Behind a proxy** nothing bounds a call's age, and the first fix took such a call as new. A redirect does not serve there: the repeat would be just as undated, the proxy may have changed the path, and the released docs promise its players none. But they have always had to repeat a call that got 202 with the `id` that it gave. So the agent makes an id, answers 202 with it, and does nothing else. A player that has moved on never repeats the call, and a late repeat loses to any newer request by its id. A viewer of which the site knows no request has nothing to undo, so its first tune is taken at once. After a takeover the table says whether there was one.

**After a takeover** a direct call still got through, as the tester `usher`, a model, found as usher-1. Only the proxy's branch asked the table, and a new owner knows no request's date. Both now use one bound: the viewer's last request here, or else the moment when this agent gained the site. `StaleWebAnswersTest.norANewOwnerThatGetsALeaveFromBeforeTheTune` failed without that, and its second case shows that a newer connection is served at once.

**A socket that answers no ping** needed no new answer. Its message is no older than its opening, whatever lies between. That bound had been thrown away together with the date of the tune's report, and the two are now kept apart.

**A page that closes** behind a proxy loses a leave that has no `id`, as `usher` showed (usher-2). The agent gets the same bytes from it as from a player that gave the call up and has tuned since, so one of the two must lose. Ending the session after a short silence would hit a player that does not report. We keep the session, since it expires by itself, and the changelog has the upgrade step.

**Tests.** `LateWebCallsTest`. Both sockets' cases and the proxy's were seen failing without their fixes, as were all of `ProxiedWebCallsTest`. The proxy's expected failure had asked for 307, and now asks for 202 and an unchanged session. The tester's script passes on real processes. Behind a real HAProxy, a late leave ended the session before the fix, and does not now. `AbandonedWebCallsTest` has the hang-up, with a pause and without.

**Cost.** Behind a proxy, a second round trip for each request without an `id`, and a leave whose caller does not wait for the answer has no effect, so its session expires. A millisecond for each request without an `id`. A client with several connections must follow a 307 that it never saw at a site with one agent. Just after a pause, a leave whose caller does not wait for the answer is dropped, and the session then expires.
