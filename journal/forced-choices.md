# Three known issues that the requirements ask for

`ForcedChoicesTest` has a test for each. The first two list every placement that gives each viewer one of its options, within the budget and `max_groups`.

**A basic join lowers a silent critical viewer** (the `record` tester, a model, showed it). With `max_groups` 2, two silent viewers hold 1,800 and 6,000 kbit/s, and the newcomer's link carries only 600.

- A refusal for `max_groups` is allowed only while the budget binds, and then the planner does refuse.
- The newcomer cannot pay. Its options end at its ceiling, and 1,800 on a link of 800 is no picture.
- Neither silent viewer may go up, by `fresh`. Their silence "gives the viewer no other protection".

So every placement lowers one of the two. The one that is lowered is not passed over, since its tier would be a third group. Only a change of the requirements could refuse that join, and [we later made it](bugs/basic-join-takes-a-critical-group.md).

**A cut parks the neighbours of a viewer whose link has fallen.** Old boxes play only 900 kbit/s, and a premium tablet has followed its link of 800 down to 600. All would fit if the tablet went back to 900.
But the lowest tiers do not all fit, since the tablet's is 600, and no report shows room for the move, which the checker's `fresh` rule demands. It would also take a premium viewer's picture to save a standard one's.
A viewer may be *left* above its link, since that parks nobody under an unchanged budget. It is never *moved* there.
The control found [a real bug](bugs/parked-beside-a-recovered-link.md).

**A lower priority joins an open group that a higher one needs closed**. The requirements say that "a request may join an open group meanwhile, since that spends nothing". The test shows that the higher priority is raised on time all the same, and that the joiner falls with the group.

## Three more that are within the promises

**A join is answered `ADMITTED` with the slate.** The join was committed to a tier, and a cut parked it before the site installed either. A committed admission cannot be refused, and installing it alone would overspend the link.
A retry after a lost answer sees the same, so no order of installing could hide it. `JoinBeforeACutTest` shows that the viewer hears of the parking as a later move with the reason `BUDGET`.

**A restless site's raises wait 7 or 10 s**. That is its stated hold, and the fuzzer and the checker hold restless sites to the same 8 and 11 s as all others.

**A viewer that a fallback lowered waits for the hold before it rides up**. A fallback knows no links and may only lower, and a raise is due within the hold plus 2 s. The fuzzer's seeds below zero judge both.
