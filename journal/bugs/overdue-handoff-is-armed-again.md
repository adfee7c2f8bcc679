# A line got its old group 5 s into a handoff

**Found by** a CI run of `cd5e9362`, in `tools/rechecks/bridge-paused-forwarder-keeps-handoff.py`. It had passed its two earlier plays. The `wire` fixer, a model, traced it in the next session.

**How it showed.** The forwarder was paused for 5 s just as a handoff began, and the line's last packet of the old group came 5.03 s after the first of the new. The script kept no packets. It now prints the late ones' times.

**Cause.** Each second the forwarder wrote its deadlines to the kernel again. If that timer was the first to run after a pause, it wrote one that had passed, which was rounded up to 10 ms. The old group came back until the lane's tick ended the handoff.

**How it was shown.** Pauses at random moments showed nothing in nine plays, since the pause must begin in the last 100 ms before that write, or the lane's tick runs first. So a probe watched the writes with `nft monitor`, paused the forwarder 20 ms before the next, and sent the old stream in packets 4 ms apart.

| Build | Plays | Kernel's writes on waking | Late packets |
|---|---|---|---|
| Before `babe0950` | 5, and one whose handoff had ended | A deadline of 8 ms in all five | In four, one or two, 2 to 5 ms after waking |
| With it | 2 | None with a deadline | None |

CI's own packets are gone, but its 5.03 s after a pause of 5 s fit this.

**Fix.** `babe0950` wrote an overdue deadline as ended, by a guess that proved right. A pause between the reading of the clock and the write could still prolong a handoff, by up to 1.9 s. So a deadline is now written again only if the switch has lost it. Such a pause would have to follow a flush of the rules within the same handoff.

**Tests.** `KeyFrameMovesTest.aPauseAtTheWorstMomentProlongsNoHandoff` fails if every deadline is written again, and `aSwitchThatLosesADeadlineGetsItAgain` if none is.

**Cost.** One small read each second while a handoff runs.

**What it cost CI.** The rechecks had joined CI an hour before, with two plays where ten are due. They are out again, so this failure blocks no landing, and nothing in CI would show it.
