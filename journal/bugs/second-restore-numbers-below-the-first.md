# A second restore numbered below the first, and its sites never opened

**Found by** `LossModelTest`, in 4 of its first 100 seeds.

**How it showed.** After two restores in a row, the controllers had the right declarations, but no site was opened. So none took a cut or a join.

**Cause.** A generation is numbered by the clock, or 10,000 past the last version if that is more. A quick restore, or a fast clock, so puts it ahead of the time of day, and the next one can come out lower.
An opening waits for a catalog that is as new as its table's, and that never came.

**Fix.** The version of the ticket keys now goes on from the generation's number. A site keeps that version sealed, and a higher one than the controllers' already began a new generation. That one now starts past it.
The table's own version would have been simpler, but has no seal, so a site could begin generations at will.

**A wrong guess.** I first suspected the join, and then the test's agent.

**Test.** `OffersTest.versionsGoOnPastALostGenerationThatWasAheadOfTheClock`. It was not played on real processes.
