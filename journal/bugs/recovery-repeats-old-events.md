# After `cluster recover`, the history repeated old events

**Found by** the `oncall` tester, a model.

**How it showed.** A cursor that had passed a join, a channel change and a cut got all three again, dated at the recovery.

**Cause.** The difference between the survivor's old ledger and the opening was taken for news.

**Fix.** The first opening of a generation tells only of its owner, and lists the viewers as they stand. `why` gives their places no date.

**Test.** `RecordedEventsTest.anOpeningAfterARecoveryTellsWhereViewersAreButOfNoMove`.

**Cost.** A move that this opening really makes is not in the stream.
