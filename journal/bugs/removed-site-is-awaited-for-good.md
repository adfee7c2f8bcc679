# A site that was removed while unreported is awaited after every later restore

**Found by** the tester `warden`, a model, as warden-4, from a lead of `steward`'s.

**How it showed.** Every site had reported, and `status` had no alarm. Yet the backup's tokens got 401, and each apply was refused for a site that was not in the network. Giving it up changed nothing.

**Cause.** The removed site's origin stayed unheard. Each new generation put it in doubt again, and an apply dates only the sites of the old or the new network.

**Fix.** Only sites of the network are in doubt. A removed one that does return still hands back what it holds, as does a site that the backup never knew.

**Test.** `OffersTest.aSiteThatWasRemovedBeforeItReportedIsNotAwaitedAfterTheNextRestore`, seen failing.

**Cost.** If the lost cluster had added that site again, an apply no longer waits for it.
