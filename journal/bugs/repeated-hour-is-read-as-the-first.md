# In the repeated hour, `why --at` looked an hour too early

**Found by** the `reports` tester, a model.

**How it showed.** The very time that `why` had printed gave "Nothing is known".

**Cause.** Java takes the earlier offset, and none was printed.

**Fix.** Such a time is printed with its offset. Given without one, it is refused if both moments could be meant. The console has no field for a zone, and takes the last that has passed.

**Test.** `MomentsTest.aTimeThatComesTwiceIsTheOnlyOneThatCanBeMeantOrNeedsItsZone`.

**Cost.** None.
