#!/usr/bin/env python3
"""Of the two controllers that committed a budget and a revocation, one may come back with an old disk. Both may not.

Controller 2 is down meanwhile. All stop, and controller 0 comes back with a copy of its disk from before.
"""
import shutil
import time

from rig.cluster import Cluster, network
from rig.script import main, until


def case() -> tuple[bool, str]:
    c = Cluster(network(), controllers=3)
    c.start(*c.controllers)
    c.await_controllers()
    token = c.api("tokens", {"name": "night", "role": "operator"})["token"]
    c.kill(*c.controllers)
    shutil.copytree("data/c0", "old")
    c.start(*c.controllers)
    c.await_controllers()
    c.kill("c2")
    until("the budget is committed", lambda: c.budget(5000) == "pending", 40, 1)
    until("the token is revoked", lambda: c.ask("tokens/night", method="DELETE")[0] in (200, 404), 40, 1)
    c.wipe("c0")
    c.kill("c1")
    shutil.copytree("old", "data/c0")
    c.start(*c.controllers)
    c.await_controllers()
    time.sleep(2)
    budget, status = c.site()["budget_kbps"], c.ask("whoami", token=token)[0]
    return budget != 5000 or status != 401, (f"the cluster serves; the budget that was committed as 5000 is {budget} kbit/s,"
                                             f" and the revoked token gets {status}")


main(case)
