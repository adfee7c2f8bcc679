#!/usr/bin/env python3
"""A driven switch that is full or down holds up no cut and no move that it has room for, also across a change of owner."""
import json
import time
from pathlib import Path

from rig.cluster import LADDER, Cluster, network
from rig.deliveries import Deliveries
from rig.script import ROOT, main, until, within


def loads() -> list[int]:
    """Of each state that the switch has had."""
    states = (json.loads(line) for line in Path("switch.history").read_text().splitlines())
    return [sum(list(LADDER)[int(group[-1]) - 1] for group in {group for _, group in state}) for state in states]


def set_room(groups: int) -> None:
    Path("next").write_text(str(groups))
    Path("next").rename("room")


def case() -> tuple[bool, str]:
    set_room(2)
    Path("ports.csv").write_text("viewer,port\n1,p1\n2,p2\n3,p3\n")
    cluster = Cluster(network(3))
    cluster.flags["f0"] = ["--ports", "ports.csv", "--driver", f"{ROOT}/tools/rig/driver.py"]
    cluster.up()
    link, faults = Deliveries(), []
    first, second, third = (cluster.player(viewer) for viewer in (1, 2, 3))
    first.link_kbps = 2500
    first.join(1)
    second.join(2)
    third.join(1)
    second.link_kbps = 2500
    if not within(15, lambda: second.kbps == 2000):
        faults.append("a swap waits behind a raise that has no room")

    third.tune(0)
    Path("down").touch()
    first.link_kbps = 100_000
    time.sleep(20)
    link.link_reads(4500)
    time.sleep(2)
    before = len(loads())
    Path("down").unlink()
    time.sleep(4)
    if max(loads()[before:]) > max(4500, loads()[before - 1]):
        faults.append(f"after its outage the switch was given {max(loads()[before:])} kbit/s for a link of 4500")

    cluster.budget(0)
    until("all are parked", lambda: loads()[-1] == 0)
    set_room(1)
    cluster.budget(None)
    if not within(40, lambda: loads()[-1] > 0):
        faults.append("nobody resumes, though one group has room")
    cluster.kill("a0", "f0")
    cluster.start("f0", "a0")
    within(30, lambda: cluster.owns_site("a0"))
    time.sleep(5)
    cluster.budget(0)
    if not within(10, lambda: loads()[-1] == first.kbps == second.kbps == 0):
        faults.append("a cut after a change of owner does not reach the switch")
    return bool(faults), "; ".join(faults) or "the swap, the resumption and both cuts got through, and nothing overran the link"


main(case)
