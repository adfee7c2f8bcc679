# Shared loss that varies lowers viewers that seldom report

**Found by** the model tester `loss-fixes3`. It came with [the measuring of shared loss](shared-loss-is-an-amount.md#what-it-broke).

**How it shows.** Ten viewers all lose the same 0.5 to 4%, which changes each second. They report every 2 to 5 s, each time of the last second. Three to seven are lowered for `LOSS`. Reports every second lower nobody, and those averaged over their interval seldom do. A steady, random 0.3% lowers all ten, as it did before that change.

**Cause,** by reading. `LossWindow` compares a viewer's one or two samples with its neighbours' samples of other seconds, and allows only one level between them.

That level is the one that three viewers in four reach, so it is that of the loss's best seconds.

**Fix.** With fewer than three fresh reports, and any shared loss possible, own loss needs three reports in a row beyond the peak. The peak is the level that two viewers and one in four reach, at most two levels above the shared one.

**Wrong guesses.** Asking for three reports only once a loss was known to be shared missed its first seconds. And `PackedRow`'s columns are signed, so the first ones were a bit too narrow.

**Cost.** Under shared loss, a seldom reporter's own loss counts at its third report. If a quarter of the viewers have it, up to 8 to 16 times the shared loss is overlooked. The rule is statistical, and no proof.

**Still open.** A random 0.3%, with reports of one second every 3 or 5 s, still lowers viewers: 10 and 6 of 10, where it was 10 and 9. The likely cause is that seconds with no lost packet make the shared level 0.

**Tests.** `UpstreamLossTest.unevenSharedLossLowersNobodyWhoSeldomReports`. The tester's script moved 10, 10 and 3 viewers at three sites before the fix, and moves none now.
`norAnyoneWhoSeldomReports` shows the random 0.3%, and is expected to fail. With the fix in place, 311 of its 400 viewers were blamed, and none if they reported every second.
