# `25.000` in a viewer table was read as 25 kbit/s

**Found by** the `desk` tester, a model.

**How it showed.** `tiercast plan` put such a viewer on the lowest tier. `budget 5 2.500` declared 2.5 Mbit/s, and `site: 1,200` made two sites.

**Cause.** The rule for such numbers existed, but these three readers did not call it.

**Fix.** All three refuse a number that could be either, and say how to write it.

**Test.** `TableTest.aWrongViewerIsRefusedWithItsLine`, `BudgetFigureTest` and `NetworkFileTest.aSiteNumberWithAThousandsSeparatorIsNotTakenForTwo`.

**Cost.** A script that prints a budget from 1 to 999 with exactly three decimals must print another number of them.
