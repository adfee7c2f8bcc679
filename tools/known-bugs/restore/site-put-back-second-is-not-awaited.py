#!/usr/bin/env python3
"""A site that the backup lacks is not awaited if the second network after a restore puts it back, not the first.

Site 2 is added after the backup, and has a viewer, a cut and two overrides. While its agent is down the backup is
restored, a network is applied, another puts site 2 back, and viewer 9 is revoked there. --control skips the first network.
"""
from rig import Viewer, main, network, say, site_returns, time


def story(c, control):
    c.create(network(sites="0-1")).start()
    c.must("backup", "backup.json")
    c.apply(network(sites="0-2"))
    c.await_site(2)
    viewer = c.watch(1, 1, site=2)
    tickets = {n: c.ticket(n, site=2) for n in (7, 9)}
    say(c.declare(2, 5000))
    c.api("/v1/sites/2/priorities/7", {"revoked": True}, method="PUT")
    c.api("/v1/sites/2/priorities/8", {"priority": "premium"}, method="PUT")
    time.sleep(2)
    c.kill("a")
    c.restore()
    time.sleep(1)
    if not control:
        c.apply(network(sites="0-1", uplink=900))
    c.apply(network(sites="0-2", uplink=900))
    say(c.api("/v1/sites/2/priorities/9", {"revoked": True}, method="PUT"))
    say(c.summary(2))
    site_returns(c, 2)
    rows = c.get("/v1/sites/2/priorities")["overrides"]
    budget = int(c.summary(2)["budget_kbps"])
    joins = {n: Viewer(c, n, ticket).tune(1).get("outcome") for n, ticket in tickets.items()}
    broken = "admitted" in joins.values() or budget != 5000 or viewer.lost_picture
    return broken, f"revoked viewers' joins: {joins}; overrides of {[row['viewer'] for row in rows]}; budget {budget}; {viewer}"


main(story, controllers=1, sites="0-2")
