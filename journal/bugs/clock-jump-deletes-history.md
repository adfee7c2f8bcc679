# A jump of a controller's clock deleted its history

**Found by** the `history` tester, a model.

**How it showed.** A clock was 8 days ahead for 25 s, and the files were gone.

**Cause.** Expiry believed one clock at once.

**Fix.** An hour goes once the clock calls it old and either the folder has seven days of later hours, or the clock has said so for a day of monotonic time. We passed over the proposed cluster clock, which helps neither a lone controller nor three that share a wrong time server. Counting hours alone would let an idle controller keep viewers' data for ever.

**Test.** `HistoryFilesTest.aJumpOfTheClockDeletesNothingUntilItHasLastedADay`.

**Cost.** After an outage, old hours stay for up to a day longer.
