# A bursty group's gap is forgotten while it drains

**Found by** the model tester `tester-wire-fixes`. The fix for bursts is incomplete; 0.4.0 fails at every such change. It is open, and no fix has been tried.

**How it shows.** At a full site without fast leave, 6 of 12 changes away from a bursty channel had both groups on the uplink for up to 1.9 s, 16% over the budget.

**Cause.** `BurstGaps` drops every flow that is not joined when one of its watches ends. A group that is draining then gets the site's median gap, and passes for stopped between two bursts.

**What to try.** Fix the silence to wait for at the leave. Watch each new flow as soon as it flows, since one that is under 5 s old should have the same fault.

**Test.** `tools/known-bugs/bridge/bridge-forgets-a-draining-groups-bursts.py`, which is expected to fail.
