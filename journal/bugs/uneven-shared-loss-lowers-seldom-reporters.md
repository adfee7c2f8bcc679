# Shared loss that varies lowers viewers that seldom report

**Found by** the model tester `loss-fixes3`. It came with [the measuring of shared loss](../shared-loss-is-an-amount.md#what-it-broke).

**How it shows.** Ten viewers all lose the same 0.5 to 4%, which changes each second. They report every 2 to 5 s, each time of the last second. Three to seven are lowered for `LOSS`. Reports every second lower nobody, and those averaged over their interval seldom do. A steady, random 0.3% lowers all ten, as it did before that change.

**Cause,** by reading. `LossWindow` compares a viewer's one or two samples with its neighbours' samples of other seconds, and allows only one level between them.

That level is the one that three viewers in four reach, so it is that of the loss's best seconds.

**Open. The fix that failed** (8f8444ab, undone in dc427f6f). With fewer than three fresh reports, and any shared loss possible, own loss needed three reports in a row beyond the *peak*: the level that two viewers and one in four reach, at most two levels above the shared one.
The tester's script went from 10, 10 and 3 moved viewers at three sites to none. A random 0.3% still lowered 10 and 6 of 10, where it had been 10 and 9, probably because seconds with no lost packet make the shared level 0.

The model tester `loss-fixes4` then found three regressions: [stranded viewers](own-loss-under-the-peak-strands-viewers.md), [trials that flap](failed-trials-never-back-off.md) and [an overflow that is never lowered](own-overflow-under-the-peak-is-never-lowered.md).
Each lasts for good under a steady loss, while this bug needs one that varies, and only costs picture. So the fix went.

**Why it failed.** It took the spread between viewers for a spread between seconds, so a quarter with worse lines excused themselves. And it used the state of doubt, which the other rules take to be short, for something that can last.

**Wrong guesses.** Asking for three reports only once a loss was known to be shared missed its first seconds. And `PackedRow`'s columns are signed, so the first ones were a bit too narrow.

**What is left to try.** Compare a report only with neighbours' reports of the same second. A site of few viewers has too few of those.

**Tests.** `UpstreamLossTest.unevenSharedLossLowersNobodyWhoSeldomReports` and `norAnyoneWhoSeldomReports` are expected to fail.
The second shows the random 0.3%. Even with the fix in place, 311 of its 400 viewers were blamed, and none if they reported every second.

**How it ended.** [Measuring upstream loss](../measured-upstream-loss.md) fixed it, by comparing each report with the same second at the site. The tests are `UpstreamLossTest.unevenUpstreamLossLowersNobodyWhoSeldomReports` and `randomUpstreamLossLowersNobody`.
