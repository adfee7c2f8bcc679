# A screen that seldom reports flapped without end

**Found by** the `edge` tester, a model (`seldom-screen-flaps-without-end.py`). Two fixes of `1f2aa2fc` caused it together.

**How it showed.** A `basic` TV reported an ample line every 6 s. Its mate, a `critical` phone, reported weak Wi-Fi with a trace of loss. The TV had its top tier for 3 s and its lowest for 15, over and over.

**Cause.** [A silent screen now gives way](silent-screen-never-gives-way.md), and between its reports this one counts as silent. [Giving way starts no hold-down](giving-way-starts-a-hold-down.md), so its wait never grew.

**Fix.** On a line that only reports measure, a screen that gives way while it has no fresh report is held down as for a failed tier. Its waits then double.

**Test.** `LinePriorityTest.aScreenThatSeldomReportsWaitsEverLongerBesideAMatesWeakWifi`.

**Cost.** Such a TV now spends most of its time on a low tier, though its line is ample. Reporting every second avoids that.
