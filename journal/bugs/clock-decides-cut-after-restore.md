# After a restore, a clock decided whether a cut counted

**Found by** the model tester `cluster`.

**How it showed.** A lone controller was 10 minutes fast, and was then restored with the right time. A cut without a sequence was `pending`, and was dropped when the site returned.

**Cause.** `AdoptedBudget` told a declaration since the loss from one in the backup by its time of day. [The design](../generations.md) had rejected a flag, which a backup would carry into the next restore.

**Fix.** The flag is the generation's number, so it means nothing in any other. A borrowed turn that bears it follows whatever the site holds. Times still decide for a declaration from before the generation began.

**Cost.** 8 bytes in such a declaration.

**Test.** `AdoptedBudgetTest.aTurnThatWasBorrowedSinceTheLossFollowsTheSitesThoughItsClockWasAhead`.
