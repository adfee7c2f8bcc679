#!/usr/bin/env python3
"""A viewer watches on under a retired ticket key, as promised. Its site is then moved to an agent with another forwarder,
as the manual says, and it must still be served. --control keeps the forwarder."""
import time

from rig.cluster import Cluster, network
from rig.script import CONTROL, main, tiercast, until, within


def case() -> tuple[bool, str]:
    c = Cluster(network()).up()
    viewer = c.player(1).join(1)
    tiercast("access", "rotate-ticket-key")
    other = c.player(2).join(1)
    tiercast("access", "retire-ticket-key", 1)
    time.sleep(3)
    until("it watches on", viewer.report, 5)

    for each in viewer, other:
        each.agents.append(c.address("a1"))
    c.move_site("a1", "f0" if CONTROL else "f1")
    until("the other viewer is served", other.report, 20)
    return not within(15, viewer.report, 1), f"its reports are answered {viewer.last_answer}"


main(case)
