#!/usr/bin/env python3
"""No decision uses a measurement that is over 5 s old.

A web player's undated reports of a fast link wait for 8 s, inside the player or at a proxy that adds no header, and then
each opens a connection of its own. The player must not be raised. With --control they give their age, in `age_ms`.
"""
import sys
import time

sys.dont_write_bytecode = True
from rig import call, main, need

WAIT_S = 8


def check(cluster, control):
    cluster.start()
    agent, (ticket,) = cluster.agents["a"], cluster.tickets([1])
    answer = call(agent, "tune", ticket, {"channel": 1, "device": "tv", "bandwidth_kbps": 2500})[1]
    need(answer["assignment"]["kbps"] == 2000, f"the player did not start on the lowest tier: {answer}")
    time.sleep(WAIT_S)
    highest = 0
    for _ in range(20):
        call(agent, "report", ticket, {"bandwidth_kbps": 50_000, **({"age_ms": WAIT_S * 1000} if control else {})})
        time.sleep(1)
        highest = max(highest, cluster.place(1)["kbps"])
    return highest > 2000, f"with reports that were {WAIT_S} s old, the player reached {highest} kbit/s"


main(check)
