# After the way back, a stopped viewer broke the list of overrides

**Found by** the `oncall` tester, a model (oncall-6). The find's other half went with shared links.

**How it showed.** One viewer had been stopped. After the changelog's way back, `GET /v1/sites/0/priorities` answered 500.

**Cause.** A stop was stored as the priority 100. The site handed that back under a good seal, and no earlier release can print it.

**Fix.** A stop is a revocation, plus a bit in a new field. Earlier releases treat the viewer as revoked, which is the nearest thing that they have. A column of booleans would have taken 5,000 bytes of a full site's note, where bits take 625.

**A wrong guess.** I took it that they pass an unknown field on. Their agents drop it as they read the forwarder's note, which would have broken the seal and lost *all* the site's later overrides. So the seal covers the bits only within the site's settings, which agents keep as plain bytes.

**Tests.** `PriorityOverridesTest` and `OffersTest.aStopIsHandedBackThoughAnOldAgentHasDroppedItsColumn`.

**Cost.** None that matters.
