# A reading that was withdrawn after a restore came back

**Found by** the model tester `cluster`.

**How it showed.** While a site was unreported, a source withdrew its link reading and then declared a budget. The site returned, and the reading was in force again.

**Cause.** A withdrawn reading keeps its sequence, so `AdoptedBudget` did not take ours as newer than the site's. It relied on taking the withdrawal again, which the later budget had replaced.

**A fix that was not enough.** At first a reading that was withdrawn in our ledger ended the same reading in the site's. That missed one which had been pushed after the backup, and which our ledger never had.

**Fix.** A declaration notes when its source last withdrew. At an adoption, that ends any older reading of the source, unless the site has heard of the withdrawal.

**Cost.** A declaration that follows a withdrawal grows by 8 bytes. A leader of 0.4.0 notes nothing.

**Tests.** `AdoptedBudgetTest.aReadingStaysWithdrawnThoughItsSourceHasDeclaredSince` and `aReadingThatOnlyTheSiteHoldsStaysWithdrawnToo`.
