# Paced viewers still climb after a quiet second or a restart

**Found by** the model tester `loss-fixes4`, as a gap in [the first fix](paced-viewers-climb-into-an-overflow.md).

**How it showed.** Four paced viewers on lines of 3,900 kbit/s stopped on 4,000. With one lossless second in ten, or after a restart of the agent, they went on to 5,000 and lost 22%. Release 0.4.0 stays on 4,000.

**Cause.** The note of what they lost before the raise held only while *every* report showed more, so one quiet second cleared it for good. And it lives in the agent's memory.

**Fix.** The note holds while *any* fresh report shows more, and only a full window clears it. That is 0.4.0's rule, narrowed to loss that grew with a raise.
A new agent takes the note from the ledger: if a viewer's place has the reason `TRIAL`, it is taken to have lost nothing before. Nothing new is saved or sent.

**What lost, on reading.**

- A rule with no note. A stream of 4,000 on lines of 3,900, and a feed that loses 2.5%, give the same reports. Stopping at any overflow [strands paced viewers](shared-loss-strands-paced-viewers.md) under a feed's loss. Stopping at a higher threshold still lets them climb to it, and strands them above it.
- Saving the note with the hold-downs. Those reach only a standby, and do not outlast a lone agent's restart.
- Giving every viewer the note after a restart. Those whom the budget had lowered would then stay low under a feed's loss.

**Cost.** After a restart, a viewer whose last move was a trial is tried no higher while a feed loses 2% or more, as in 0.4.0. It usually has its goal already.
By reading, a standby that takes over treats every viewer whose last move was up in that way, and did so before this change.

**Still open.** If the raise that overflowed had another reason, such as a `RECOVERY` that the budget limited, a restart still allows one more raise, which may be to the goal.
The new agent sees the same as for viewers that wait for the rest of their budget under a feed's loss, and we chose not to strand those.

**Tests.** `UpstreamLossTest.aLosslessSecondDoesNotRestartTrials` and `PacedRestartTest.aTrialThatOverflowedIsTheLastUntilTheTierFits` failed before the fix.
`PacedRestartTest.aRecoveryThatOverflowedEndsTrialsToo` is expected to fail. The tester's script passes with and without `--restart`.

**How it ended.** [Measuring upstream loss](../measured-upstream-loss.md) fixed the rest. No overflow is tried higher now, which needs no memory. `PacedRestartTest` has both reasons for a raise.
