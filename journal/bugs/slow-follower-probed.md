# A follower with slow syncs was probed, and so missed a sync

**Found by** `SlowSyncTest`, when an unrelated change to the forwarder moved the simulation's dice. With syncs of 250 to 750 ms, one request took 1,587 ms where two syncs and 50 ms are allowed.

**Cause.** A leader that has had no answer to an append for 1 s takes it for lost, and probes the follower. But an answer waits for the sync under way and for its own. Until the probe was answered, after yet another sync, no entry was
sent ahead, so the entries of that time took a third sync. It may be a cause of the slow channel changes under syncs of 1 s, which were not measured again.

**Fix.** The leader also allows for two of the follower's writes, as its beats report them, up to 2 s more. An append that really is lost on the way to a slow follower is repeated that much later.

**Test.** `SlowSyncTest.aCutOrARequestWaitsOnlyForTheSyncUnderWayAndItsOwn`, unchanged. It shows this only under some seeds.

**Wrong guesses.** I first blamed the viewer's previous request, and nearly excused that in the test; the viewer had none. Then I blamed the 500 ms after which a follower is out of touch, but its beats keep it in touch. A trace of every append showed the empty one.
