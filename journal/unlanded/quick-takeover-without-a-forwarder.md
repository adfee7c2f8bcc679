# A quick takeover when the forwarder fails too: not landed

If an owner and its forwarder die together, a client that never checks in hears nothing for about 4 s. With [`quick-takeover-without-a-forwarder.patch`](quick-takeover-without-a-forwarder.patch), a standby that has just lost its forwarder claims the site every 200 ms, and gets it after 0.8 s of the owner's silence. It is a model's work.

The agent's tests pass with scripted controllers. The controllers' own branch has no test, and it has never run on real processes, where the part `standbys` of the independent check is its judge.
By reading, `UnheardOwnerTest.theNewLeaderDoesNotStartTheWaitAgain` then fails. Its standby should lose the forwarder three seconds before the owner goes unheard, with the bounds unchanged.
