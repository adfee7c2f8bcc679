# One home's overflow lowered a silent screen of another home

**Found by** the `replan` tester, a model, twenty minutes after [the fix that caused it](rate-switches-off-the-reports.md) (`one-homes-overflow-lowers-another-home.py`).

**How it showed.** Two paced TVs on `pon1/a` overflowed their line. A silent TV on `pon1/b` fell from 5,000 to 1,000 kbit/s, and stayed there.

**Cause.** `JointOverflow` looked at every screen inside the port, and charged the measured ones' share of loss to the load of all.

**Fix.** It looks only at measured screens that name the port itself. Leaving out just the named homes would have kept the bug for a silent home that names `pon1`.

**Cost.** A narrow home with a silent third screen may not be recognised, and its screens then follow their own loss.

**Tests.** `LinePriorityTest.aHomesOverflowLowersNoSilentScreenThatMayBeInAnother`. Only the tester's script has named homes.
