# The checker kept room for a request that its viewer had replaced

**Found by** seed 718489 of the simulation, which was listed as an untraced bug of the product. The `chain` fixer, a model, traced it when another fix made the seed pass.

**How it showed.** After a forwarder's restart, a basic viewer got room that the checker thought was kept for a critical viewer's refused request.

**Cause.** The forwarder saved the refusal and died before its watchers saw it. The viewer heard the refusal from the reloaded table, and asked for another channel, which ends a claim. The checker first saw the refusal with the opening, 0.7 s later, and counted the viewer's requests only from then. The product was right.

**Fix.** If the viewer had heard the refusal before it was seen, later requests are counted from the refused one.

**Test.** `RefusalTest.aViewersNextRequestEndsItsClaimEvenIfTheRefusalIsSeenOnlyLater` fails without the fix, and still demands the finding if the viewer does not ask again. With this checker, the seed also passes on the product that it had failed on. The pinned seed is removed.

**A second reading.** The lead, a model too, traced the same seed without knowing of this, and came to the same cause. Its fix (`167b1e4e`) ended the claim when a record carried out the later request. One fix is enough, so that one was taken out.
Seed 702897 was traced with it, and is the lost raise (KB3). The owner died as the forwarder returned on an old disk, the opening took back a delivered move from 2,500 to 4,500, and with `max_groups` of 2 the viewer then fell to 400.
