# A quick takeover when the forwarder fails too: not landed

If an owner and its forwarder die together, a client that never checks in hears nothing for about 4 s. With [`quick-takeover-without-a-forwarder.patch`](quick-takeover-without-a-forwarder.patch), a standby that has just lost its forwarder claims the site every 200 ms, and gets it after 0.8 s of the owner's silence. It is a model's work.

The agent's tests pass with scripted controllers. The controllers' own branch has no test, and the part `standbys` of the independent check has not judged it.
Another model found its price on real processes, in two of two tries. If a standby is parted from the forwarder and the owner pauses for 1.2 s, that blind standby takes the site, and service stops for 1.6 s longer.
By reading, `UnheardOwnerTest.theNewLeaderDoesNotStartTheWaitAgain` then fails. Its standby should lose the forwarder three seconds before the owner goes unheard, with the bounds unchanged.
