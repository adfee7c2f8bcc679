# A restless site refuses joins for a claim that it never meets

**Found by** the model tester `tester-decision-fixes`. 0.4.0 has it too. It is open, and no fix has been tried.

**How it shows.** While viewers surfed, a critical viewer stayed at 400 kbit/s for 42 s, and all ten joins of standard viewers were refused for its claim.

**Cause.** Its step ends in the last 1% of the budget. `Rationing` starts no timer for such a step at a restless site, while `Admission` counts the claim on the whole budget.

**What to try.** Raise claimants before a refusal at a restless site too.

**Test.** `tools/known-bugs/site/restless-site-refuses-for-an-unmet-claim.py`, which is expected to fail.
