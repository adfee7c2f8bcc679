# Nothing expired between `cluster add` and the newcomer's start

**Found by** the `replicas` tester, a model.

**How it showed.** In a cluster of one, a cut for 3 s still stood after 30 s.

**Cause.** An expiry needs a second clock where there is more than one controller, and a controller that was only listed counted.

**Fix.** It counts the shard's replicas. A shard with two needs both to commit anything, so the second clock is there whenever it matters.

**Test.** `LoneControllerTest.aCutExpiresWhileAnAddedControllerHasNotStarted`. There is no cost.
