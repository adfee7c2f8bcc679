# A minute's mean stood in for the budget

**Found by** the `console` tester, a model.

**How it showed.** A cut to 40 Mbit/s read as 5,858 in a viewer's past, and did not show in the timeline.

**Cause.** Rows hold only sums.

**Fix.** A viewer's past quotes the budget of that moment and who set it, and names a hold. The timeline plots each step's lowest. Both come from the budget events. A new column would have missed cuts between two looks, and the files of 0.6.0.

**Test.** `PastViewerTest.itsSitesBudgetIsThatOfTheMomentAndNotAMean`, `RecordedEventsTest.aTimelinesStepHasItsLowestBudgetHoweverShortTheCut` and `HistoryIT`.

**Cost.** A timeline reads the sites' rows twice.
