# Small faults of the console's history pages

**Found by** the `console` tester, a model.

**How it showed.** Only a minute's first second could be asked for, and a disabled tier looked ordinary. Plots needed a mouse, fields had no labels, and some headings and lists of sites read wrongly.

**Cause.** Each was an omission of its own.

**Fix.** Time fields have seconds and labels, each event links to its moment, and each plot has a table. The sign-in form says that a sign-in moves with you. We first kept a note of that in the tab's storage, which `ConsoleIT` rightly wants empty.

**Test.** `HistoryIT` covers the seconds, the links, the table and the disabled tier. The wording and the dimming have no test.

**Cost.** None.
