# A screen that seldom reports flapped without end

**Found by** the `edge` tester, a model (`seldom-screen-flaps-without-end.py`). Two fixes of `1f2aa2fc` caused it together.

**How it showed.** A `basic` TV reported an ample line every 6 s. Its mate, a `critical` phone, reported weak Wi-Fi with a trace of loss. The TV had its top tier for 3 s and its lowest for 15, over and over.

**Cause.** [A silent screen now gives way](silent-screen-never-gives-way.md), and between its reports this one counts as silent. [Giving way starts no hold-down](giving-way-starts-a-hold-down.md), so its wait never grew.

**Fix.** On a line that only reports measure, a screen that gives way while it has no fresh report is held down as for a failed tier. Its waits then double.

That left the TV on a low tier most of the time, though its line was ample.

**The deeper cause** was that any loss at all let the mate's figure pass for the line. But a line of 4 Mbit/s that is sent 13 drops 69%, and the mate lost 0.05%. A report now speaks for the line only if it shows at least half of the loss that this would mean.

**What stays.** A mate whose Wi-Fi loses that much sends just what a shrunken line would. Only the TV's last report tells them apart, and that is over 5 s old. The TV then gives way, with the growing waits.

**Cost.** If a line shrinks and its only measured screen shows far less loss than the line has, relief waits for the other's next report, or 15 s.

**Tests.** `LinePriorityTest.aScreenThatSeldomReportsKeepsItsTierBesideAMatesWeakWifi`, which was an expected failure, and the two after it. `tools/rechecks/priority-on-ports-and-groups.py` plays it on real processes.
