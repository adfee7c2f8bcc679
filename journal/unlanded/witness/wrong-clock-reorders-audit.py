#!/usr/bin/env python3
"""One controller's clock is ten minutes slow, and the audit trail has a viewer's overrides at the wrong time and in the wrong order.

The viewer is revoked through c0, and then made critical through c1. With --control, no clock is wrong.
"""
from wit import *

NETWORK = {"sites": [{"site": "0-1", "uplink_mbps": 100}], "channels": [channel(1, (400, 2.1), (5000, 4.2))]}


def play(launcher, control):
    with Wit(launcher, NETWORK, controllers=3, clocks=("c1",)) as rig:
        rig.set_clock("c1", 0 if control else -600)
        time.sleep(6)
        rig.api("PUT", "/v1/sites/0/priorities/7", {"revoked": True}, 0)
        rig.api("PUT", "/v1/sites/0/priorities/7", {"priority": "critical"}, 1)
        trail = [(round(e["wall_ms"] / 1000 - time.time()), e["detail"]) for e in rig.api("GET", "/v1/audit", None, 2)["entries"] if e["action"] == "priority"]
        return "critical" not in trail[-1][1] or any(abs(s) > 30 for s, _ in trail), f"the trail, with seconds from now: {trail}"


main(play)
