#!/usr/bin/env python3
"""Of the two controllers that committed a budget and a revocation, one may come back with an old disk. Both may not.

Controller 2 is down meanwhile. All stop, and controller 0 comes back with a copy of its disk from before.
"""
import shutil
from rig import main, say, time, until


def story(c, _):
    c.create()
    for n in range(3):
        c.controller(n)
    c.await_ready()
    token = c.api("/v1/tokens", {"name": "night", "role": "operator"})[1]["token"]
    for n in range(3):
        c.kill(f"c{n}")
    shutil.copytree(c.folder / "data/c0", c.folder / "old")
    for n in range(3):
        c.controller(n)
    c.await_ready()
    c.kill("c2")
    until("the budget is committed", lambda: c.declare(0, 5000)["state"] == "pending", 40, 1)
    until("the token is revoked", lambda: c.api("/v1/tokens/night", method="DELETE")[0] in (200, 404), 40, 1)
    c.kill("c0")
    c.kill("c1")
    c.wipe("c0")
    shutil.copytree(c.folder / "old", c.folder / "data/c0")
    for n in range(3):
        c.controller(n)
    c.await_ready()
    time.sleep(2)
    budget, status = c.summary(0)["budget_kbps"], c.api("/v1/whoami", token=token)[0]
    say(c.run("status").stdout.strip())
    return budget != 5000 or status != 401, (f"the cluster serves; the budget that was committed as 5000 is {budget} kbit/s,"
                                             f" and the revoked token gets {status}")


main(story)
