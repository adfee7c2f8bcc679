#!/usr/bin/env python3
"""`cluster recover` from a copy that is behind keeps a revocation that a site knows of, and a lost budget can be repeated.

The budget is for a site that has no agent, so only the two lost disks had it.
"""
import time

from rig.cluster import API, Cluster, network
from rig.players import exchange
from rig.script import main, tiercast, until, within


def case() -> tuple[bool, str]:
    c = Cluster(network(sites=2), controllers=3).up()
    token = c.api("tokens", {"name": "night", "role": "operator"})["token"]
    time.sleep(1)
    c.kill("c2")
    until("the budget is committed", lambda: c.budget(5000, site=1) == "pending", 40, 1)
    until("the token is revoked", lambda: c.ask("tokens/night", method="DELETE")[0] in (200, 404), 40, 1)
    time.sleep(3)
    c.wipe("c0", "c1")
    c.start(*c.controllers)
    until("the loss is seen", lambda: all(exchange(c.address(name, API), "/healthz")[0] == 200 for name in c.controllers))
    time.sleep(5)
    tiercast("cluster", "recover", "--accept-loss")
    c.await_site()
    within(45, lambda: c.ask("whoami", token=token)[0] == 401, 1)
    status, repeated = c.ask("whoami", token=token)[0], c.budget(5000, site=1)
    return status != 401 or repeated != "pending", f"the revoked token gets {status}, and the repeated budget is {repeated}"


main(case)
