#!/usr/bin/env python3
"""A reserved tier is joined upstream with no viewer, gives way to a cut, and is left on time while the site is cut off."""
from rig.cluster import group
from rig.multicast import bridged, padding, play
from rig.script import main, now, sh, tiercast, within

LOW, HIGH, OTHER = group(1, 1), group(1, 2), group(2, 1)
RULE_S = 35


def joined() -> set[str]:
    table = sh("bridge mdb show dev core")
    return {each for each in (LOW, HIGH, OTHER) if f"port down0 grp {each} " in table}


def case() -> tuple[bool, str]:
    cluster = bridged(lines=3, channels=3)
    cluster.up().budget(2200)
    # A site joins the other tiers of a silent channel too, to hear whether they are alive.
    play(padding(LOW, 500), padding(HIGH, 1100), padding(OTHER, 500))
    faults = []

    def expect(when: str, watched: set[str], reserved: set[str], seconds: float = 10) -> None:
        if not within(seconds, lambda: joined() == watched | reserved):
            faults.append(f"{when} the uplink has {sorted(joined())}")

    tiercast("channel", 1, "--priority", "critical", "--reserve", 1100, "--for", f"{RULE_S}s")
    ends = now() + RULE_S
    expect("with no viewer", set(), {LOW, HIGH})
    cluster.player(1).join(2)
    if cluster.player(2).tune(3) != "refused":
        faults.append("another channel took the reserved room")
    expect("beside another channel", {OTHER}, {LOW, HIGH})
    cluster.budget(1200)
    expect("in a cut", {OTHER}, {LOW})
    fan = cluster.player(3).join(1)
    cluster.budget(2200)
    if not within(12, lambda: fan.kbps == 1100):
        faults.append("its viewer was not raised after the cut")
    expect("after the cut", {OTHER, HIGH}, {LOW})
    cluster.kill("c0")
    expect("once cut off", {OTHER, HIGH}, {LOW}, 1)
    expect("after the rule", {OTHER, HIGH}, set(), ends + 3 - now())
    return bool(faults), "; ".join(faults) or "the uplink had just the watched and the reserved groups at each step"


main(case)
