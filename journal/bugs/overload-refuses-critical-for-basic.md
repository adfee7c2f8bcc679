# Under overload, critical joins were refused while basic viewers were served

**Found by** the `clients` tester, a model. At a site of 30,000 basic viewers that made 3,000 channel changes a second, 15 of 20 critical joins were refused as `OVERLOAD`, though they cost nothing.

**Cause.** Three queues shed load without a look at priority: the agent's limit of 20,000, its line for the 4,096 places under way, and the leader's refusal of a site's whole backlog.

**Fix.** The agent sends waiting requests by priority, and a full queue refuses its last lower request for a higher one.
The leader cannot reorder, since a record settles requests by their sequence. So each priority has its own limit on the wait, from 1 s for `basic` to 2.2 s for `critical`.
A refusal costs almost nothing, so the wait settles at the limit of the lowest priority that is being refused, and higher ones never reach theirs. That needs no state, and no places kept free.

**Tests.** `ShardOverloadTest.underASteadyOverloadOnlyTheLowestPriorityIsRefusedAndSomeOfItIsStillAdmitted` and `WaitingRequestsTest`.

**Left.** A leader that stands still for over 2.2 s refuses all that waited through it, and may then admit a lower priority's younger request.
