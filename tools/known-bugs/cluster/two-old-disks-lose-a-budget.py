#!/usr/bin/env python3
"""Two controllers that start from old disks silently lose what was committed since.

Controller 2 is down while a token is revoked and a budget is declared. All stop, and controllers 0 and 1 come back with
copies of their disks from before. With --control, only controller 0 does.
"""
import shutil
from rig import main, say, time, until, within


def story(c, control):
    c.create()
    for n in range(3):
        c.controller(n)
    c.await_ready()
    token = c.api("/v1/tokens", {"name": "night", "role": "operator"})[1]["token"]
    for n in range(3):
        c.kill(f"c{n}")
    for n in (0, 1):
        shutil.copytree(c.folder / f"data/c{n}", c.folder / f"old/c{n}")
    for n in range(3):
        c.controller(n)
    c.await_ready()
    c.kill("c2")
    until("the budget is committed", lambda: c.declare(0, 5000)["state"] == "pending", 40, 1)
    until("the token is revoked", lambda: c.api("/v1/tokens/night", method="DELETE")[0] in (200, 404), 40, 1)
    c.kill("c0")
    c.kill("c1")
    for n in (0,) if control else (0, 1):
        c.wipe(f"c{n}")
        shutil.copytree(c.folder / f"old/c{n}", c.folder / f"data/c{n}")
    for n in range(3):
        c.controller(n)
    if not within(60, lambda: all(c.api("/readyz", at=n)[0] == 200 for n in range(3))):
        return False, "the cluster does not serve from the old disks"
    time.sleep(2)
    budget, status = c.summary(0)["budget_kbps"], c.api("/v1/whoami", token=token)[0]
    say(c.run("status").stdout.strip())
    return budget != 5000 or status == 200, (f"the cluster serves; the budget that was committed as 5000 is {budget} kbit/s,"
                                             f" and the revoked token gets {status}")


main(story)
