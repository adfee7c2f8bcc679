# The checker passed a run in which half of the viewers were never raised

**Found by** the `stress` tester, a model.

**How it showed.** A plain scenario with a round trip of 1.2 s and one cut of 5 s left 47% of the viewers below their goal 25 s after the cut had ended. The run said "Every promise was kept".

**Cause.** `PriorityRule` restarted a viewer's wait at every committed move. On that path each raise expired, and a mend in the same install took it back. So every 5 s each viewer was moved up and down on paper, and no wait ever reached its limit of 8 or 11 s. The checker followed the ledger where the promise is about what the viewer holds.

**Fix.** A move in a mend, or in a record that a later mend of its install plans again, no longer ends a wait. The forwarder's delivery of another group does.

The tester also proposed skipping `replanned` records altogether. That would have stopped judging their lowerings and refusals, so they are still judged.

**Test.** `RaisingTest.aRaiseThatIsTakenBackUndeliveredEndsNoWait`. With the stricter checker and the product of 0.4.0, the tester's scenario exits with 1. 300 fresh seeds of the simulation still passed, since it had no steady delays then.

**Cost.** None to the product.
