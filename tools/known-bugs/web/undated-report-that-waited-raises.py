#!/usr/bin/env python3
"""No decision uses a measurement that is over 5 s old.

A web player's undated reports of a fast link wait for 8 s, inside the player or at a proxy that adds no header, and then
each opens a connection of its own. The player must not be raised. With --control they give their age, in `age_ms`.
"""
import time

from rig.cluster import Cluster, network
from rig.players import call, start_low
from rig.script import CONTROL, main

WAIT_S = 8


def case() -> tuple[bool, str]:
    cluster = Cluster(network()).up()
    agent, ticket = cluster.address("a0"), cluster.ticket(1)
    start_low(agent, ticket, 1)
    time.sleep(WAIT_S)
    highest = 0
    for _ in range(20):
        call(agent, "report", ticket, {"bandwidth_kbps": 50_000, **({"age_ms": WAIT_S * 1000} if CONTROL else {})})
        time.sleep(1)
        highest = max(highest, cluster.place(1)["kbps"])
    return highest > 2000, f"with reports that were {WAIT_S} s old, the player reached {highest} kbit/s"


main(case)
