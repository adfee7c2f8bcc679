# A restore voided a leave to park, and confused lost versions

**Found by** seed 701556 of the simulation, which was pinned and untraced, and by a model's reading of [two](changes-that-a-site-has-missed.md) [earlier](restore-revives-withdrawn-tiers.md) fixes.

**How it showed.** Sites were cut off, the operator withdrew tiers with leave to park, and the controllers were restored. The sites came back, and held the withdrawn tiers over.

**Causes.** There were four.

- A generation gives the present configuration a new number, and forgot the old one. The leave still named that, so it counted as no longer kept.
- A version that was not kept was taken to have the catalog of the next higher one. Across two histories that order means nothing. A guessed range of lost versions patched this, and the guess was wrong after a second restore.
- A controller chose the earlier catalogs for an agent by its log's ledger, and a restored log has none. So it sent none.
- A catalog that a site handed back came without its leave.

**Fix.** `FormerVersions` remembers the numbers that kept configurations have had. Below the generation's number only an equal version counts, and the guess is deleted. Controllers go by the version that the agent's table names.
A second set of seals says that a catalog had leave, so forwarders of every release keep that without knowing it. For a version that nobody has, an agent takes the catalog that it found on the forwarder's disk.

**An option that lost.** A hash of the catalog in the ledger would need no numbers at all. But the ledgers of earlier releases have none, and their forwarders would drop it.

**A wrong guess.** My first test copied the seed's change, and passed without the fix. The seed's ladders had two tiers, so only there did that change take the lowest.

**Tests.** `RestoreTest.aLeaveToParkInTheBackupHoldsAtSitesThatWereCutOffThroughTheChange`, two cases in `OffersTest`, and `KnownSettingsTest`. None of it was played on real processes.
