# A controller that got later blinded the plan

**Found by** the `stress` tester, a model (`late-controller-blinds-the-plan.py`).

**How it showed.** The path to the controller got 0.4 s longer each way, while a critical viewer joined at each of 60 sites. At up to 12, the basic viewers of its channel were lowered beside a new group that they could have shared.

**Cause.** A survey leaves out the reports that would be too old once a record is stored. If storing then slowed, the whole survey was withheld from the planner until the next, and requests were planned without it.

**A fix that left a gap.** Before we came to it, an outrun survey was already made again, and the script passed. But that happens at most every 25 ms, and a request in between was still planned blind. So was one whose lane had stalled since it looked at the survey.
A simulation that tries every phase of the period showed the lowering at its first.

**Fix.** An open site plans nothing until its survey has been made again. Cuts do not wait for that.

**Test.** `OutrunSurveyTest`.

**Cost.** When storing suddenly slows, a join may wait a further 35 ms.
