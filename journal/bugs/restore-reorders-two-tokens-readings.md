# A restore brings back an older reading if two tokens have pushed for one source

**Found by** the model tester `first-fixes4`.

**How it shows.** Token A pushes readings without a `sequence`, and a backup is taken. B pushes once, and then A pushes 5 Mbit/s. After the restore the budget is the backup's 50, until the next push.

**Cause.** One token's readings go by their turns, and two tokens' by time, so the order is not transitive. After B's reading, A's turns start again, and the backup's later turn beats the site's in `AdoptedBudget.of`.

**A lead.** A reading without a sequence could always take the turn after the known one, whoever made that. It would then inherit a revoked token's high sequence, which is what the order by time is there to prevent, so the two rules need one design.

**Test.** `AdoptedBudgetTest.aBackupsReadingDoesNotReplaceALaterOneAfterAnotherTokenHasPushed`, which is expected to fail.

**How it ended.** The order of live calls stays as it is. When a site reports after a loss, its reading without a sequence now beats one that was made earlier, as the controllers' own already did. That trusts the controllers' clocks to within the time between two pushes, as the order of two tokens does.
Mending `AdoptedBudget` alone would have passed the test above and changed nothing, since `LostDeclarations` drops the reading by the same order first. `LostHistoryTest` plays the whole restore.
