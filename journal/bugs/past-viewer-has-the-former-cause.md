# `why --at` gave the former cause

**Found by** the `history` tester, a model.

**How it showed.** It blamed the line for the budget's doing, and the reverse.

**Cause.** A mark that changed without a move made no event.

**Fix.** It makes a `stayed` event.

**Test.** `RecordedEventsTest.whatKeepsAViewerLowIsRecordedWhenItChangesWithoutAMove`.

**Cost.** More rows at short sites.
