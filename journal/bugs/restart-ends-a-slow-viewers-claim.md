# A restart of the agent ends the claim of a viewer that reports seldom

**Found by** the model tester `decision-fixes3` (`restart-ends-a-returned-viewers-claim.py --never-silent`). It is open, and no fix has been tried.

**How it shows.** A premium viewer is low for budget, and reports every 6 s. Its lone agent restarts, and a basic join takes its room, at six sites of six.

**Cause.** A lone report measures a viewer only once three long gaps have shown that no more can be had (`ReportWindow.isSlow`). A new agent has seen no gaps, so it needs the Hello and four reports, which take over 15 s. `LinkFilter.timeSilence` counts all that time as silence.

**Leads.** A fresh lone report could end the silence, though it moves nobody. But a viewer that is heard and never measured would then keep room for ever, so that needs a bound. Or the pace could go into the forwarder's note.
The tester also saw one extra report, under 1.4 s after the last, make the agent forget a slow pace with no fault at all.

**Test.** `LapsedClaimsTest.aViewerThatReportsEverySixSecondsKeepsItsClaimOverARestart`, which is expected to fail.

**How it ended.** Any fresh report now ends a silence, as long as the viewer was measured in the last 45 s, so one that is heard and never measured lapses after 60 s. It does not bring back a claim that has lapsed, which would flap. That takes one more count in the filter, and nothing in the note.
The test above now passes, and `LoneReportsTest` covers the bound.
