#!/usr/bin/env python3
"""A revoked token works nowhere.

One controller is cut off, and a token is then revoked at the others. With --control nobody is cut off.
"""
import sys, time
sys.dont_write_bytecode = True
from rig import Rig, channel, main


def play(launcher, control):
    network = {"sites": [{"site": 0, "uplink_mbps": 100}], "channels": [channel(1, (3000, 4.3))]}
    with Rig(launcher, network, controllers=3, proxies=True) as rig:
        token = rig.api("POST", "/v1/tokens", {"name": "leaver", "role": "operator"})["token"]
        time.sleep(1)
        if not control:
            rig.block(rig.ways(["c2"], ["c0", "c1"]))
            time.sleep(3)
        rig.api("DELETE", "/v1/tokens/leaver")
        status, _ = rig.call("GET", "/v1/sites", controller=2, token=token, timeout=15)
        return status == 200, f"the third controller answered the revoked token with {status}"


main(play)
