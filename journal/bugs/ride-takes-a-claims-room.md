# A lower priority rode into a group that a waiting viewer needed closed

**Found by** the independent check's part `restarts`, in the CI run that refused `bed59b26` (KR1), and once before with seed 601586 (half of KR3).

**How it showed.** "Viewer 5022 at (channel 17, 400, premium) lost its room for 1000 to viewer 5057, from 400 to 1000 on channel 9, standard, reason 7." Both findings of that run were at the two sites with a standing shortage.

**Our wrong guesses.** Both leads were wrong for this failure. It was neither the check's blind reader nor a forwarder's restart, and the known issues' "around a restart" was wrong too: it needs no fault.
The part's name misled us. It merely is the one that keeps a small site in a deep, steady shortage. Seed 601586 passed when played again, since a seed fixes no timing.
We also suspected priority overrides for a while, as those sites have them. Reason 7, `CONSOLIDATION`, was the clue: the taker had entered a group that was already open.

**Cause.** The requirements say that a waiting viewer's tier "must stay within reach without lowering those who gained", and except only requests. The planner judged only those who *open* a group.
A move into an open group spends nothing, but if only lower priorities hold that group, it is the very room that the claim counts on. The product's checker and the fuzzer's oracle shared the planner's reading, so only the check that was written from the requirements could see it.
With the rule added to the oracle (`RiseOracle`), 12 of 20 ordinary evenings and 9 of 600 small sites broke it.

**Fix.** A finished draft's rises are held against every claim above them (`Risers`). One that puts a claim out of reach is barred, for that group and those ranks alone, and the draft is made again.
A bar changes what the solver may give a viewer, and leaves its goal and its own claim alone. It replaces the caps that `LoneRiders` used to borrow from the lines, which did lower a goal.

**Two rules conflict, in one case.** Let a silent critical viewer claim the room of a group of 2,500 that a premium viewer holds, and let a standard viewer of that channel hold 1,000. A request now needs 600, and must be admitted.
Lowering the premium viewer passes it over, since the standard one could give way. Lowering the standard one passes it over, since it could have 2,500 for nothing. Moving it up breaks the rule above. No record keeps both rules.
The rule against lowering is the brief's own, so it wins. A viewer may rise if it was above its lowest tier, and its own group no longer fits the budget. The oracle and the independent check allow just that, to the kbit/s. It would not have excused the refused run, whose takers rose from the lowest tier.

**A second reading.** The `sitefix` tester, a model, agreed that the conflict is real, but showed that our first allowance let two viewers who *open* a group together excuse each other. The group must now be sent for someone else, and a test has that story.
It also holds that "no longer fits" should be judged without the record's other gains. We have not done that, so a rise is still excused if an equal's raise in the same record took its group's room.

**Fixes that failed.**

| Try | What the fuzzer said |
|---|---|
| Bar only groups that no higher priority holds | 13 of 40 evenings still failed. A rider can also enter the claimant's *own* group, which its move would have closed. |
| Bars with no exemption | "Lowered and passed over", about 5 times in 1,000 seeds. That is how we found the conflict. |
| Exempt whoever falls under a bar | A viewer that followed its link down freed its whole group. And with loss, a higher tier can be the worse one. So it is now "worse off, and kept from an option". |
| Put an exempt viewer back as the last step, if its group fits after all | The reopened group passed others over. The planner's page had warned that nothing may edit a plan after its fit, so a fit now follows. |
| Put it back only when the draft is judged | Nothing, in two million records. But `ComparisonTest` hung in CI. A request waited for a regrouping, which was then taken back, so no record came and it waited for ever. A request now waits only for moves that stay, and `aRequestIsSettledThoughItsRoomComesFromAMoveThatAClaimBars` shows it. |

**Tests.** `TakenRoomTest.nobodyMovesUpIntoAnOpenGroupThatAHigherPrioritysClaimWouldClose` and `aBarredMoveHoldsUpNoneThatCostsTheClaimNothing`, which both fail without the fix, and `PriorityFuzzTest` with the new rule.

**Cost.** Such a viewer waits until the claim is met or lapses. A barred draft is made again with a whole survey, which is 1 ms at 667 viewers and 31 ms at 50,000. An early cut does not pass through this code.
The product's own checker (`Takings`) still does not judge these moves.
