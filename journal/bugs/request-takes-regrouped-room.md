# A request took room that regrouping freed

**Found by** the independent check's part `restarts` in CI, as one finding among 2,866 cases, at a site with no fault. The rule at fault is older than 0.7.0.

**What happened.** A site had 100 kbit/s free, and nineteen standard viewers below their goal. A premium tablet and a basic TV shared a group of 5,000 kbit/s, which only the TV needed. A basic request lowered the TV, regrouped the tablet, and took 400 of the 2,500 kbit/s that this freed. One standard viewer's step no longer fitted.

**Cause.** Claims count higher priorities where they are, so nobody had one. Admission counts them in their cheapest groups, so the request fitted. `regroupsFor` bridges that by regrouping first, but it saw no waste, since the TV was entitled to the group.

**Fix.** Such a request is refused for `PRIORITY` if a higher priority could use the room. Regrouping first was no option, since it would lower the TV for nobody.

**Test.** `TakenRoomTest.norIsItAdmittedIntoThatRoomByLoweringItsEqual`, which fails without the fix. The planner of trees has its own admission, which was not examined.

**Cost.** A request that was admitted before is now refused. How often was not measured.
