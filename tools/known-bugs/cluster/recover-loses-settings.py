#!/usr/bin/env python3
"""`cluster recover` loses the settings and `pending` budgets that the third copy lacks, such as a token's revocation.

The site knows of the revocation, as it would after a restore. With --control, the survivor is not behind.
"""
from rig import main, network, say, time, until, within


def story(c, control):
    c.sites = "0"
    c.create(network(sites="0-1")).start()
    token = c.api("/v1/tokens", {"name": "night", "role": "operator"})[1]["token"]
    time.sleep(1)
    if not control:
        c.kill("c2")
    until("the budget is committed", lambda: c.declare(1, 5000)["state"] == "pending", 40, 1)
    until("the token is revoked", lambda: c.api("/v1/tokens/night", method="DELETE")[0] in (200, 404), 40, 1)
    time.sleep(3)
    for name in [name for name in ("c0", "c1", "c2") if name in c.nodes]:
        c.kill(name)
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
    budget, status = c.summary(1)["budget_kbps"], c.api("/v1/whoami", token=token)[0]
    return budget != 5000 or status == 200, (f"the budget that was committed as 5000 is {budget} kbit/s, and the revoked token"
                                             f" gets {status} with the site in touch")


main(story)
