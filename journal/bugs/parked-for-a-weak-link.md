# One viewer's weak link parked others

**Found by** the `record` tester, a model. A tablet shared an H.264 group with old boxes at a full site. Its Wi-Fi fell, and four boxes were parked under an unchanged budget.

**Cause.** A viewer's options end at its ceiling, so the tablet had to have its own lowest tier, in HEVC, which the boxes cannot play. The fit paid for that second group by parking. Under `max_groups: 1` it did so at any budget.
The fuzzer had such devices, but its rule for "all lowest tiers fit" also took the links as given, so it agreed.

**Fix.** Before the fit, `WeakLinks` looks for viewers that open a group for their link on a channel that no one tier can serve. If the lowest tiers then do not fit, the lowest priorities among them count as unmeasured, and the record is drafted again.
They keep their tier, and each later record tries again. The same holds in a cut and in a mend.

We thought through two other ways. Counting every device's own lowest tier at admission would refuse joins that fit. Making the held tier a last-resort option for everyone would leave a starved viewer where it is whenever a higher priority wants the room, with one codec too.

**Tests.** `NeighboursTest.aWeakLinkParksNobodyAndIsFollowedOnceThereIsRoom`, and a new rule of the fuzzer: without a cut, only a higher priority's resumption parks anyone.
Its rule that nobody is above its ceiling now lets a viewer stay, never rise, where following the links would park someone.

**What failed.** At first a viewer stayed stuck until the next review after its neighbour had left. The planner now plans again after every record while anyone is stuck.

**Later.** `WeakLinks` [left viewers above their links](left-above-its-link.md), and a level of the solver has replaced it. A cut that comes after the link has fallen [may still park](../forced-choices.md).

**Cost.** The stuck viewer's picture starves, and `why` does not say that this is for its neighbours' sake.
