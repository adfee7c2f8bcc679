# Three fixes for shared loss, which are held back

The work is in the history as `1ac5895f`, `9461e64e` and `8f8444ab`. Revert `a4a194d6` to apply them. It came too late for a full run of the tests and for a tester, so the product does not have it. What follows describes the code with it applied.

## Paced viewers climb into an overflow (1ac5895f)
- Cause: only an own overflow ended trials, and viewers on like lines share theirs.
- Fix: a raise notes the loss level before it. While the stream overflows at a higher level, no trial is offered. The note goes once the new tier is seen to fit, or at any other change of rate.
- Rejected by reasoning: blaming the viewer and lowering it. A feed's loss that began with a raise would then move viewers.
- Cost: they stay on the first tier that overflows (4000 on a line of 3900), as before 64de032c. A feed's loss of 2% that starts within about 3 s of a raise (for a seldom reporter, before its first report after that) ends trials while it lasts. The note is not saved, so a restart of the agent allows one more step. A viewer that is given its goal at once can still stay in a shared overflow of up to 25%.
- Test: `sharedLossEndsTrialsOnlyIfItCameWithARaise`. The script passes (all stop on 4000).

## Old reports raise a lossy viewer (9461e64e): fixed for loss of 0.1% or more
- Cause: loss in doubt was left out of the state, but the ceiling still offered a raise.
- Fix: if every fresh report shows 1,000 loss events per million or more, and the loss awaits witnesses, a state that would raise becomes THIN (tier and claim kept).
- STILL OPEN: slighter loss in doubt is read as none, so old reports can still affect a raise there. Holding those too would strand small sites of seldom reporters for 20 ppm, the bug that 64de032c mended. A whole fix needs a state that says "plan with this loss, but do not lower". The test's fourth row pins this choice; there is no expected-failure test for it.
- Cost: where fewer than three viewers ever have fresh reports together, a shared loss of 0.1% keeps them from rising.
- Test: `oldReportsOfNeighboursRaiseNoViewerWhoseLossMatters`. The script passes (no move).

## Uneven shared loss lowers seldom reporters (8f8444ab)
- Cause: one or two samples were held against the level that three in four reach, which is that of the loss's best seconds.
- Fix: with fewer than three fresh reports, and any shared loss possible, own loss needs three reports in a row beyond the peak: the level that two viewers and one in four reach, at most two levels above the shared one.
- Wrong guesses: asking for three reports only once a loss was known to be shared missed its first seconds. Also, PackedRow's columns are signed, and my first were a bit too narrow.
- Cost: under shared loss a seldom reporter's own loss counts at its third report. If a quarter of the viewers have it, up to 8 to 16 times the shared loss is overlooked. The rule is statistical, not a proof. Two more passes over the levels for each lossy viewer with few reports; not timed.
- STILL OPEN: a random 0.3% with reports of one second every 3 or 5 s still lowers viewers (10 and 6 of 10 in the script's sites 2 and 3, which are outside its verdict; 10 and 9 unfixed). The tester saw it fail before 64de032c too. Likely cause, not checked: seconds with no lost packet make the shared level 0.
- Tests: `unevenSharedLossLowersNobodyWhoSeldomReports`; `underSharedLossTheOwnLossOf...ByTheThirdReport` guards the cost and passed before too. The script, which the tester could not verify, exits 1 on the tester's build (10, 10 and 3 moved at sites 9-11) and 0 now.

## Run, and not run
- Passed with all three commits: the link tests (138), core's (881) and the agent's (514) unit tests, `clean verify -DskipTests -pl core -am` with linters, the three scripts and record3's four (one verdict each). In explore.py no "vary" site moved.
- explore.py and shared-loss-strands-paced-viewers.py first hit my 150 s timeout with no output, with six clusters on four cores (machine load about 50). Both passed in a second run of two clusters. I did not establish why they stalled.
- The lab's tests ran in part: 37 classes finished, none failing, before my timeout ended the run in SimulationTest.
- Not run: the rest of the lab's tests, fresh seeds, ITs, the benchmark, the first two commits each by itself, and a tester's review.
- When applying: update the README's rows, the three bug journals and tools/known-bugs (races.txt), keeping the two open remainders.
