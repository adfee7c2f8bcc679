#!/usr/bin/env python3
"""A revoked token works nowhere.

One controller is cut off, and a token is then revoked at the others. With --control nobody is cut off.
"""
import time

from rig.cluster import Cluster, network
from rig.script import CONTROL, main


def case() -> tuple[bool, str]:
    c = Cluster(network(), controllers=3, proxied=True).up()
    token = c.api("tokens", {"name": "leaver", "role": "operator"})["token"]
    time.sleep(1)
    if not CONTROL:
        c.block(["c2"], ["c0", "c1"])
        c.block(["c0", "c1"], ["c2"])
        time.sleep(3)
    c.api("tokens/leaver", method="DELETE")
    status = c.ask("sites", at="c2", token=token)[0]
    return status == 200, f"the third controller answered the revoked token with {status}"


main(case)
