# Faults of players and their clocks that stay

All were found by the project's own records. Each has a test that is expected to fail.

**A link that is a little too narrow.** A CMCD player that keeps its tier's track on such a link is lowered only once its buffer is under 0.5 s. Each of its calls is also that of a paced stream on a wide link, which must lower nobody.
[Watching the buffer's trend](narrow-link-starves-a-cmcd-player.md) was built and undone, because [a player that catches up](shaka-that-catches-up-is-lowered.md) shows the same trend.
A player that steps down by itself, as hls.js, dash.js and Shaka do, is [lowered](cmcd-raises-viewer-past-its-link.md). The test is `CmcdTest.aPlayerOnALinkALittleTooNarrowIsLoweredBeforeItStarves`.

**A slew behind a short delay.** The agent sees only a report's delay less its viewer's lead. A lead that grows behind a steady delay of under 1 s gives the same stamps as a path that gets quicker.
Only a round trip bounds the lead, and at chrony's fastest slew every viewer would need one every 6 s to keep it under 0.5 s.
`ClocksTest.aSlewHidesNoAgeBehindAShortDelay` hides 0.65 s.

No rule over the stamps can mend that. In one run a viewer's clock is true, and its path's delay falls from 900 ms to 150 ms in 9 s. In the other the delay stays at 900 ms, and its clock gains a twelfth.
The agent gets the same bytes at the same times, and the last report is 750 ms older in the second. To be right there it must charge both runs a twelfth of the time since their last round trip.
Every prompt viewer would then be unmeasured 35 s after its Hello, and the protocol of 0.4.0 asks for one only every few minutes. So only more round trips help, and those shrink the error without ending it.

**Reports that take over 2 s.** This is the price of the same bound. A late viewer's allowance grows to 1.4 s between [its readings of the clock](late-reporter-never-lowered.md), and the window is 3.9 s.
More readings would cost a congested path and an overloaded agent [the round trips that they can least afford](../viewer-clocks.md#a-wrong-guess-a-new-reading-for-every-late-viewer).
The test is `ClocksTest.aViewerWhoseReportsTakeThreeSecondsStaysMeasured`.

We then tried it: a reading every 4 s in place of every 16 s, for viewers whose reports are late but inside the window. The table gives the share of 100 s for which one simulated viewer was measured.

| Delay | 1.5 s | 2 s | 2.4 s | 2.8 s | 3 s | Datagrams sent beside its reports |
|---|---|---|---|---|---|---|
| As it is | 100% | 81% | 85% | 50% | 12% | 12 |
| A reading every 4 s | 100% | 100% | 100% | 100% | 50% | 50 |

It was not kept. It fails `ClocksTest.aViewerOnACongestedPathIsSeldomAskedForAHello`, which guards against the overload above, and it still does not pass the test at 3 s.
No number of readings can. A report that takes 3 s is 4 s old just before the next one comes, and the 5 s rule leaves a report 3.9 s, since the decision needs the rest to reach the site.
Between 2 and 2.9 s a fix is possible, if the quick readings were given only while few viewers are late. That is the lead that is left. The fault errs on the safe side: such a viewer is moved later, and never on old data.

**A slow disk.** The forwarder accepts a move in time, and delivers it once it is saved. A second look at the clock would find a move that is committed and on disk, and that a restart would deliver anyway.
Nor can any look bind the delivery, since the process may be paused just after it. This was reasoned and not built. The test is `ClocksTest.aSlowDiskDeliversNoRaiseAfterItsDeadline`.
