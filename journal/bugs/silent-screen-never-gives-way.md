# A silent screen was never lowered for its port

**Found by** the `ledger` tester, a model. Two silent homes kept a port of 11 Mbit/s at 12. A silent basic TV also kept a critical one on 3,000 kbit/s for good.

**Cause.** A share of a line reached the planner only as the ceiling of a fresh link state.

**Fix.** A state that is not fresh can carry such a ceiling too. It only ever lowers. On a port with a rate every silent screen takes part in the division, since that rate is no measurement.
On a line that only reports measure, it gives way just to a higher priority. A mate's reports may be of its own Wi-Fi, and a basic phone must not lower a silent critical TV.

**The checker** now allows that move, if the line is full and has a rate or a measured higher priority. In return it no longer excuses passing over a screen for a silent lower priority on a port with a rate.

**Cost.** A screen that never reports stays low after the room is back, until it changes channel.

**Tests.** `LinePriorityTest`, from `aSilentScreenGivesWayOnAFullPort` and `aSilentScreenMakesRoomForAHigherPriority` on, and `tools/rechecks/priority-on-ports-and-groups.py`.
