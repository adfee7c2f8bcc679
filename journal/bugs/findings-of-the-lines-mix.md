# What fresh seeds of the lines mix found

**Found by** a model that played seeds 700000 to 704199 of `simulate --mix lines` on `0056c255`. Of those 4,200, 28 failed.

**24 blame a `SHARED_PORT` move.** We read two, 701053 and 701201. In both, a screen that reports its capacity gave way to the trial of a paced mate with a higher priority, on a line that its own reports showed to be too narrow for both. Its reports had lately been late. For such a screen the checker takes the line from the higher priorities, and if all mates are paced, it concluded that nothing limits the line. So a screen with late reports had more right than one with prompt reports.

**Fix.** Beside paced mates, `LineMates` goes by the screen's own reports, as it does when they are prompt. That loosens the checker for this case, so it needs a second reader. `LineMatesTest.besideAPacedMateLateReportsGiveAScreenNoMoreRightThanPromptOnes` fails with the old checker. It also shows that the new one still finds a screen that gives way on an ample line, a higher priority that gives way, and a silent screen that is lowered beside a paced one. All 24 seeds pass now, though the product has changed too.

**The other four** were the product's.

| Seed | Finding |
|---|---|
| 700522, 703217 | [Requests in one record overfill a port.](requests-in-one-record-overfill-a-port.md) |
| 701543 | [A viewer is not told its new number.](new-number-is-never-told.md) |
| 702620 | [A ride outlasts its mate.](ride-outlasts-its-mate.md) |

**703274**, on the mended build, blamed a `SHARED_PORT` move among three paced screens that lost nothing. Only a report of capacity can cause that, and these screens probed their line. The history recorded them as paced and left out what their probes had stated. It now has `probed_kbps`, and the checker holds such a line to a third of the least probe, which is the most headroom that the product may ask. `LineMatesTest.pacedScreensGiveWayOnlyIfAProbeHasFoundTheirLineNarrow` fails with the old checker, and shows that giving way is still found with no probe or an ample one. This too needs a second reader.

**Fresh seeds.** That was the only failure in seeds 703100 to 704299, on a build with the fixes for the narrow home and for overfilled ports. The 5,000 that were wanted have not been played on the last build.
