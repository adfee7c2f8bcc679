# No relay takes over while the forwarder is down

**Found by** the `screens` tester, a model, with `standby-relay-waits-for-the-forwarder.py`. **It is open.**

**How it shows.** The forwarder is down, and the serving relay dies. The bridge still delivers and the standby runs, but boxes get nothing until the forwarder is back.

**Cause.** Relays know of each other only through the forwarder.

**No fix was built.** A standby that serves whenever the forwarder is gone would send every box a second stream at each restart of the forwarder. Relays would need signs of life between them, with a rule by which one that wakes gives way, and the new one would still have no notes.

**Test.** `UnusualBoxesTest.aStandbyTakesOverWhileTheForwarderIsSilent` is an expected failure.
