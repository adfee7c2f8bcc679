# Joins that may park others

**Problem.** At a site that is full of lowest tiers, a critical join is refused while basic homes watch. Promises 3 and 4 contradict each other there, and Tiercast sides with 3. A reserve helps only for a channel that is known in advance.

**Decision.** `joins_may_park` names the priorities that side with promise 4 instead, and is empty by default. In `CupFinalIT` it turns a refusal into a picture, and puts one of twelve homes on the slate.
The loss can be larger than the gain: a group is freed only when its whole audience is parked.

Admission changes in one condition. Such a request must fit beside the lowest tiers of its equals and betters, not of everyone. The fit that follows any admission then parks by its usual order, and the parked resume as after a cut.

- **Premium and standard park nobody while a higher priority is above its lowest tier.** A fit lowers everyone before it parks anyone, so a premium join would have lowered critical viewers. Keeping them up while parking others would need a second order of levels, and the next record would undo it.
- **The list must start at `critical` and have no gap.** Otherwise a premium join could succeed where a critical one fails.
- **A reserve gives way first.** The first version gave it up for the waiting request, and took it back in the next record, before the request was judged. That version had 41 findings in 750 seeds of the fuzzer, nearly all of those read being a request that was never settled. Nothing new is now reserved while such a request is first in line.

The checker's new `parking_without_a_cut` accepts such a parking only for a higher priority that resumes, or whose request the policy names. The first plots never reached that check in twelve seeds, so half of them now bring critical viewers into a deep cut.
