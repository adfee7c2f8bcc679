# A join rode a mate's raise that was never made

**Found by** the `ledger` tester, a model (`join-rides-a-raise-that-is-not-made.py`). A port of 16 Mbit/s was sent 20.4, with no fault.

**Cause.** One draft raised a screen, seated a join in its new group, and then took the first screen to another channel. The join's tier had counted as carried anyway. Raises are checked against their lines only at the end, and by then there was none.

**Fix.** A group counts as carried only if the ledger has it on that line, or the line has room for it (`DraftedLine.tiersFor`).

**Cost.** If the mate's raise is made after all, the join starts lower, and follows after the next survey.

**Test.** `RatedPortTest.aJoinRidesNoRaiseOfAMateThatLeavesItInTheSameRecord`.
