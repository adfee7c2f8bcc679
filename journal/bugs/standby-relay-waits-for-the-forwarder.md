# No relay takes over while the forwarder is down

**Found by** the `screens` tester, a model, with `standby-relay-waits-for-the-forwarder.py`.

**How it shows.** The forwarder is down, and the serving relay dies. The bridge still delivers and the standby runs, but boxes get nothing until the forwarder is back.

**Cause.** Relays know of each other only through the forwarder.

**A way that lost.** A standby that serves whenever the forwarder is gone would send every box a second stream at each restart of the forwarder.

**Fix.** The relay that serves gives ten signs of life a second, as frames on the loopback interface, which need `CAP_NET_RAW` and no setting. A standby that has heard neither those nor the forwarder for ten of its own beats stands in, under a higher term (`RelaySuccession`). A relay that wakes gives way to a higher term, and a returning forwarder appoints the stand-in. Orders that answer a beat from before such a change are ignored.
The stand-in needs the phones' tickets. The draft sent them with the answer to the standby's own beat, which could be 100 ms after a request had gone out. The forwarder now pushes them as soon as they change.

**Cost and what is left.** The takeover needs 1 s, and boxes' streams start afresh, since their positions are only in the forwarder's memory. A relay that starts during the outage has no tickets and waits. Only the forwarder names a hung relay for ending, so that one keeps its phones' connections until then.

Both are expected failures in `UnusualBoxesTest`, and no fix was built for either. On reading, the first needs the boxes' tickets and the phones' notes from somewhere else. A relay has no disk, and the signs are neither sealed nor private, so they cannot carry secrets. For the second, a sign could name its process. But then whoever can send a frame on the loopback could have the relay kill any process of its user, and a relay that wakes and gives way would need a sign of its own, or it would be ended too. Either fix first needs an authenticated link between the relays. Both cost pictures while two things have failed, and neither changes a session.

**Tests.** Three cases of `UnusualBoxesTest`, of which `aStandbyTakesOverWhileTheForwarderIsSilent` was the expected failure, and `SiteRelaysTest`. `BoxesIT` plays it with real players.
`PhonesTest.aRelayThatStandsInKnowsThePhones` covers phones, in simulation only. Only the expected failure was seen failing without the fix.
