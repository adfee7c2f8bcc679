# A restore dropped a cut that was over a day old

**Found by** the `keeper` tester, a model (keeper-10).

**How it showed.** The site had had 64 sources. A new one cut it after the backup. Two days later the backup was restored, a reading came before the site had reported, and the cut was gone.

**Cause.** A full quota and a call that is a day younger were taken to mean that the controllers had known the source, and forgotten it after its end. A call that was taken after the loss shows no such thing.

**Fix.** Calls that were taken while the site was unreported no longer count as that sign.

**Test.** `AdoptedBudgetTest.aCallSinceTheLossIsNoSignThatTheSitesOlderCutHasEnded`.

**Not tried.** It remains a guess from counts and dates. The tester reads that it can err the other way once planned sources are trimmed. A date before which sources have been forgotten, kept with the declarations, would replace it.
