#!/usr/bin/env python3
"""`cluster recover` from a copy that is behind keeps a revocation that a site knows of, and a lost budget can be repeated.

The budget is for a site that has no agent, so only the two lost disks had it.
"""
from rig import main, network, say, time, until, within


def story(c, _):
    c.sites = "0"
    c.create(network(sites="0-1")).start()
    token = c.api("/v1/tokens", {"name": "night", "role": "operator"})[1]["token"]
    time.sleep(1)
    c.kill("c2")
    until("the budget is committed", lambda: c.declare(1, 5000)["state"] == "pending", 40, 1)
    until("the token is revoked", lambda: c.api("/v1/tokens/night", method="DELETE")[0] in (200, 404), 40, 1)
    time.sleep(3)
    c.kill("c0")
    c.kill("c1")
    c.wipe("c0")
    c.wipe("c1")
    for n in range(3):
        c.controller(n)
    until("the loss is seen", lambda: all(c.api("/healthz", at=n)[0] == 200 for n in range(3)), 60)
    time.sleep(5)
    say(c.must("cluster", "recover", "--accept-loss").strip().splitlines()[-1])
    c.await_ready()
    c.await_site(0)
    within(45, lambda: c.api("/v1/whoami", token=token)[0] == 401, 1)
    status, repeated = c.api("/v1/whoami", token=token)[0], c.declare(1, 5000)["state"]
    return status != 401 or repeated != "pending", f"the revoked token gets {status}, and the repeated budget is {repeated}"


main(story)
