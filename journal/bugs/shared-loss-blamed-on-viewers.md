# Loss that every viewer shared was blamed on each one's line

**Found by** the model tester `tester-record`, in two ways. The first came with the fix for late reports, and 0.4.0 has the second.

**How it showed.** Eight viewers shared 2% loss, with reports that were 1.6 s late. All fell to their lowest tier, with the hold-down of 200 s. So did 32 prompt viewers when their agent stood still for 0.7 s.

**Cause.** To save a pass, each survey counted lossy viewers for the next one. That rested on two assumptions. A viewer's loss was to take longer to count than the census, but one late report had become enough. And a census that was over 900 ms old was read as "not shared", where it meant "not known".

**Fix.** Each survey now counts first and judges afterwards, so the second census and its age are deleted. A lone report's loss counts once enough neighbours have measured since, and seen none (`LossWitnesses`). A site also notes when a loss was last shared, since a slow viewer's report of it outlives its neighbours'.

**What failed.** I first counted lossy reports in a row, and asked for three. `LinkFilterTest.oldMeasurementsLeaveNoTrace` failed, and rightly: a move then rested on a report that had left the window. My next rule used only the window, and made a lone report wait until it was 3.4 s old, or for a second one. The model tester `tester-lead-fixes` broke it both ways. A viewer whose reports are 2.6 s late never has a second one, and was never lowered. And at the *end* of a shared loss, the wait had slow viewers judged against neighbours that were clean again. Both came from comparing reports by when they arrive, and not by when they were measured.

**Tests.** `LinkSurveyTest`, which also has the honest case of a viewer's own loss. Both of the tester's scripts pass.

**Cost.** A survey walks its rows twice. It sorts the clean viewers' times when a lone report shows loss.
