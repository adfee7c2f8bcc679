# A web call that TCP delivers late undoes a newer request

**Found by** the tester `couch`, a model, as couch-1.

**How it showed.** A player gave up a leave during 7 s without Wi-Fi, closed that connection, and tuned on a new one. It was admitted. Five seconds later TCP delivered the old call, which ended the session. After an agent's pause of 40 s, an abandoned tune won and the newest was refused.

**Cause.** A request without an `id` was dated by its arrival.

**Designs that lost.** Dating it by the earliest moment at which it can have been sent would refuse honest requests from any client with a pool of connections, since timing cannot tell those from late ones. Waiting 300 ms for the caller's hang-up breaks no client, but fails if that packet is lost once more.

**Fix.** Only the caller knows whether it still wants the call, so it is asked. If the connection has been idle since before the viewer's last request, the agent answers 307 with the same URL and closes it. A socket gets 503. A paused agent cannot tell how long a new connection has waited, so for 2 s after a pause it drops a call whose caller has hung up.

**A regression.** The first version dropped every such call, pause or none. The tester `lodger`, a model, found as lodger-2 that a player which posts its leave and exits then kept its room for 260 s.

**Still open.** Behind a proxy, and on a socket that answers no ping, nothing bounds a call's age. Asking every such caller again would break each one that follows no redirect, at every tune. An `id` is safe everywhere.

**Tests.** `LateWebCallsTest`. The socket's case was seen failing without the fix, and the proxy's expected failure takes the old path of the HTTP case. The tester's script passes on real processes. `AbandonedWebCallsTest` has the hang-up, with a pause and without.

**Cost.** A millisecond for each request without an `id`. A client with several connections must follow a 307 that it never saw at a site with one agent. Just after a pause, a leave whose caller does not wait for the answer is dropped, and the session then expires.
