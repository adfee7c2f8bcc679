# What fresh seeds of the lines mix found

**Found by** a model that played seeds 700000 to 704199 of `simulate --mix lines` on `0056c255`. Of those 4,200, 28 failed.

**24 blame a `SHARED_PORT` move.** We read two, 701053 and 701201. In both, a screen that reports its capacity gave way to the trial of a paced mate with a higher priority, on a line that its own reports showed to be too narrow for both. Its reports had lately been late. For such a screen the checker takes the line from the higher priorities, and if all mates are paced, it concluded that nothing limits the line. So a screen with late reports had more right than one with prompt reports.

**Fix.** Beside paced mates, `LineMates` goes by the screen's own reports, as it does when they are prompt. That loosens the checker for this case, so it needs a second reader. `LineMatesTest.besideAPacedMateLateReportsGiveAScreenNoMoreRightThanPromptOnes` fails with the old checker. It also shows that the new one still finds a screen that gives way on an ample line, a higher priority that gives way, and a silent screen that is lowered beside a paced one. All 24 seeds pass now, though the product has changed too.

**Open, with no test.**

| Seed | Finding |
|---|---|
| 700522 | A port of 20,000 kbit/s was sent 22,000, by one record that planned 24 requests again after a void. The forwarder was being paused. The cause is not traced. |
| 703217 | A port of 35,000 was sent 35,400. Not traced. |
| 701543 | A viewer was never told of a move. Not traced. |
| 702620 | A request was refused though its lowest tier seemed to fit. Not traced. |
