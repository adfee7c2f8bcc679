# An agent that started after a restore could not hand the channels back

**Found by** the `upkeep` tester, a model.

**How it showed.** One backup was restored twice, with a restart of the agent between. The second cluster lacked a channel, and its viewer was parked.

**Cause.** An agent kept no catalog that a restored cluster had sent, since its high version would have hidden newer ones.

**Fix.** A catalog is sealed, kept and compared under the version that it was applied as, whatever number the cluster now gives it.

**Test.** `KeptCatalogTest.anAgentThatFirstHeardARestoredClusterHandsItsCatalogToTheNext`.
