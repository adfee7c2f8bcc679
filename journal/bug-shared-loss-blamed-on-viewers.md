# Loss that every viewer shared was blamed on each one's line

**Found by** the model tester `tester-record`, in two ways. The first came with the fix for late reports, and 0.4.0 has the second.

**How it showed.** Eight viewers shared 2% loss, with reports that were 1.6 s late. All fell to their lowest tier, with the hold-down of 200 s. So did 32 prompt viewers when their agent stood still for 0.7 s.

**Cause.** To save a pass, each survey counted lossy viewers for the next one. That rested on two assumptions. A viewer's loss was to take longer to count than the census, but one late report had become enough. And a census that was over 900 ms old was read as "not shared", where it meant "not known".

**Fix.** Each survey now counts first and judges afterwards, so the second census and its age are deleted. A lone report's loss waits until the neighbours have had their turn.

**What failed.** I first counted lossy reports in a row, and asked for three. `LinkFilterTest.oldMeasurementsLeaveNoTrace` failed, and rightly: a move then rested on a report that had left the window. The rule now uses only the window.

**Tests.** `LinkSurveyTest`, which also has the honest case of a viewer's own loss. Both of the tester's scripts pass.

**Cost.** A survey walks its rows twice. A viewer whose reports are about 3 s late is not lowered for loss, and one that reports every 4 s is lowered 3.4 s later.
