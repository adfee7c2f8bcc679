# Viewers were raised inside a first hold

A run showed two viewers raised 38 ms after their link had returned. A review that falls into a hold may spend up to the budget of the cut. It counted room that regrouping other channels would free, but no fit regroups anything while the real budget has room. So the load passed the held budget.

Every hold now lets a review spend only what is free. Under a first hold, those who are passed over within the held budget are then raised in a step of their own, as they would have been without the rise.
So the load may still pass the held budget for their sake, since nobody may be lowered while the link has room.
`UplinkDampingTest.aFirstHoldKeepsTheLoadWithinTheBudgetOfTheCut` failed in seven of its eight seeds before. The fuzzer's 2,500 usual seeds pass, and so do 15,000 more.

| What lost | Why |
|---|---|
| Only what is free, with no further step (`6452437b`) | A viewer that was passed over before the rise waited past its time, in the fuzzer's seed 617. |
| The room as it stands, which a restless site uses | It counts the waste of every channel that wants more, also of those that get nothing. The load was still up to 1.1% over. |
| A bound on the groups that a raise opens (`862e405a`) | It put off one raise in 15,000 seeds (20347). By our reading, it counts a group that lower priorities would leave. |
| The further step for a rank that has no room at all (`1accfa27`) | A viewer was raised 3 s before its wave, and moved again with it. |
