# A standby's cut that ended before the takeover was in no history

**Found by** the tester `ordeal`, a model (ordeal-4).

**How it showed.** The owner was paused, and the link dipped for 0.35 s. The standby parked the viewers, and they heard of it. The events had neither that move nor a gap, and `why` said "down to 400 kbit/s: the budget has room for it again".

**Cause.** A `Fallback` is never stored. The controllers learnt of it only from the next opening, which was fitted to the recovered budget, and they recorded the net difference.

**Fix.** If an opening has a higher budget than what was surely delivered, its step also bears that budget, and the places of the viewers that the cut may have moved (`HiddenCuts`). `why` and the history show the cut, and then the opening's difference from it. A controller takes only the rows that lower a viewer of its own ledger, and nothing that it decides depends on them.

**Not chosen.** Sending the `Fallback` itself would keep each cut apart. But it fits only a log whose base is the very table, and it would make the controllers run a site's rules for cohorts up to 64 times.

**Tests.** `StandbyTest.theControllersHearOfACutThatEndedBeforeTheTakeover`, `SiteQueriesTest.aCutThatEndedBeforeAnOpeningIsInTheStories` and `RecordedEventsTest.anOpeningTellsOfACutThatCameAndWentBeforeIt` were each seen to fail with `HiddenCuts` switched off. The tester's script passes on real processes.

**Cost.** Such an opening has a row more for each viewer that was moved. One that is made while the cut still stands is no larger.

**What remains.** Several cuts of a standby show as one, and it is dated by the takeover, as one that still stands always was. A cut is left out, with no gap, if it would take the step over its 7 MiB, or if both the forwarder and the standby have lost it.
`StandbyTest.ofSeveralSuchCutsTheyHearOnlyTheLast` expects the first of these failures. No further fix was tried.
