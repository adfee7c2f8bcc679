# A viewer whose reports were 1.2 s late stopped being measured

**Found by** the `record` and `stress` testers, both models (`late-reporter-never-lowered.py`, `late-viewer-is-never-measured.py`).
After 32 s behind a delay of 1.2 s, none of a viewer's reports counted. It stayed on 6,000 kbit/s while it reported 1,000.

**Cause.** A lead can hide behind a delay, so `ClockSync` dates a report earlier by a twelfth of the time since its viewer was last seen in step.
Only a report under 1 s late renewed that time. A late viewer was asked for Hellos, but these started no new reading, on purpose
([the wrong guess of that time](../viewer-clocks.md#a-wrong-guess-a-new-reading-for-every-late-viewer)). So the allowance grew without end.

A second cause lay behind it, which neither tester had reached. A move down needs three reports in a window of 3.9 s. From a delay of 1.9 s
the window never holds three, so even a perfectly dated viewer would never have been lowered.

**Fix.**

- A viewer that is late by no more than the window gets a new reading at each of its Hellos, if the last reading is over 10 s old. The back-off is kept,
  so that is once in 16 s, and the allowance stays under 1.4 s. A viewer that is too late to count anyway gets none, which spares an overloaded agent.
- The allowance of a late report runs to its stamp, and not to its arrival.
- A late viewer that looks prompt again is in step only if its lateness and the whole allowance together are under 1 s. Before, a fast clock could eat 0.8 s of a delay of 1.8 s and then hide all of it.
- The filter notes how old the newest report was on arrival. If three reports would be fresh but for that delay and [the survey's own](slow-round-trip-raises-nobody.md), those that are left count as a full window.

**Tests.** `ClocksTest.aViewerWhoseReportsStayLateIsStillFollowedDown` (1.2, 2 and 3 s), `aLateViewersNewReadingsHideNoAge`, and `SlowPathTest` on whole simulated clusters.

**What failed.** With the allowance counted to arrival, a viewer behind 3 s was still never lowered: its reports were fresh for under 0.65 s, and the surveys missed them.
We also thought of tracking the lead from falls in a viewer's lateness, to close the second that a slew can hide. Jitter makes such an estimate drift upwards, and only a round trip bounds it, so we did not build it.

**Cost.** A late viewer's request that crosses a new reading is refused as `AGENT_CHANGED` and made anew. Beyond 2 s of delay a viewer is measured only for part of each 16 s.
A lane recalls 500 late viewers a second, so if over 8,000 are late at once, their readings come more rarely. A short window sits out fewer blips.
