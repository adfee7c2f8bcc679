# A phone's abandoned call takes its stream away

**Found by** the tester `couch`, a model, as couch-3. In 7 s without Wi-Fi, an HLS phone tried channel 2 on its kept connection, and closed that. It then played channel 3. TCP delivered the old call, the relay changed to 2, and the playlists of 3 got 409.

**Cause.** The relay took calls in the order of their arrival. A standard player gives them no id or date.

**Fix.** A call was sent no sooner than its connection fell idle. If that was before the viewer's last choice of a channel came, `Phone.takeChoice` answers 307 to the same address, and closes. Only a player that still waits follows that. The same goes for a connection that has been idle for 2 s, since the relay does not know when the viewer last chose in another player. A playlist's call counts as a choice if it would begin a stream.

**Not taken.** Dropping a call whose connection has closed is a race, since the FIN may come later than the call.

**What stays.** A call that is under 2 s late can still overtake another player's request. Two players that choose within 2 s have no order that either could rely on.

**Tests.** All six cases of `PhonesTest.aChoiceThatMayBeOlderThanTheLastMustBeMadeAgain` and `soMustOneThatMayBeOlderThanAnotherPlayers` failed without the check. `PhonePortTest` reads the redirect. The tester's script passes on real processes. No real player was seen to follow this redirect.

**The rest of it.** The tester `lodger`, a model, found as lodger-4 that a paused relay still carried out such a call, and undid a TV's newer tune. The call had waited on a new connection, which counted as idle only since it was accepted. `PhoneExchange` now also asks the kernel when the call's bytes came. `PhonePortTest.aCallThatHasWaitedToBeAcceptedIsDatedByTheKernel` failed without that. The tester's script showed the bug only in some runs, and passed twice after the fix, once with `--ts`.

**Cost.** A channel change on a connection that has been idle takes a new connection. A script must follow redirects if it keeps its connections.
