# An agent tells an admitted web player that it has no session

**Found by** the tester `ordeal`, a model, as ordeal-3.

**How it showed.** The owner and the forwarder died together just after some tunes. For as long as the forwarder was down, the standby answered 200 with `assignment: null`, or with a player's former channel. So did a standby that had lost its link to the forwarder, and a replaced owner that was isolated or had been paused.

**Cause.** A datagram's receiver ignores an old number, but an HTTP response is believed as it stands, and `null` has no number. The agent asked only whether it had any table, and not whether that table could be the present one.

**Fix.** It answers 503 in these cases:

- It has not opened the site, and its forwarder has been silent for 500 ms, or it knows of a later epoch than its table's.
- It owns a site that has a standby, and has heard neither the forwarder nor a controller for 500 ms. That is the quickest takeover. The old limit was twice that.

An owner with a standby also holds a read for 150 ms after a pause, until it has read its sockets. A 503 there would have closed every WebSocket at each long collection.

**A wrong guess.** For the woken owner we first looked for a later owner without an address. But news that has only an epoch leaves the last described owner in place.

**An old disk** was left open at first. An agent that starts on a forwarder's disk has no sign that the table is old, so it now answers 503 over HTTP for as long as its table rests on that disk alone. We had feared that this would keep players from hearing of a fallback, but no fallback is made from such a table. Refusing the call unread would have been wrong too: an opening keeps a move if its viewer says that it holds it, so the call is taken first, and only its answer is withheld. For the same reason the agent stays ready for a proxy. At first a tune or leave got 503 as well. The tester `usher`, a model, pointed out as usher-3 that a cut-off site must refuse a tune, and needs no table for that. So a request is now taken as ever, and its answer leaves `assignment` out unless it is admitted. Sockets are left alone, since they are never told that there is no session, and ignore old numbers.

**Tests.** `StaleWebAnswersTest`. All four cases were seen failing. On real processes, the old disk gave null before the fix and 503 after.

**Cost.** Web players get 503, and the proxy finds no agent, while a new owner waits for its forwarder. After the forwarder and all agents have restarted together, other HTTP calls than requests get 503 until the site is opened, which at a cut-off site is when it returns. Its players keep what they hold meanwhile, but a page that reloads cannot learn its group over HTTP.
