# An overflow that a quarter of the viewers have is never lowered

**Found by** the model tester `loss-fixes4`. It came with [the fix for uneven loss](uneven-shared-loss-lowers-seldom-reporters.md). Release 0.4.0 has the same symptom, because any shared loss hid a narrow line there.

**How it showed.** Eight paced viewers report every 2 s. Two overflow their lines, by 7.5% beside a shared 1%, or by 20% beside 2.5%. They were never lowered.

**Cause.** The peak of the shared loss was the level that two viewers, and one in four, reach. The two were that quarter, so their own loss excused them. The fix's journal had named this as a cost, without seeing that it covers a loss of 20%.

**Fix.** That fix was undone.

**Test.** `UpstreamLossTest.anOverflowThatAQuarterOfTheViewersHaveIsTheirOwn` fails with that fix. The tester's script passes.
