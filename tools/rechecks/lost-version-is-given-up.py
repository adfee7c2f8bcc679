#!/usr/bin/env python3
"""A recovery loses the ladder that a cut-off site runs on, and the operator gives the site up to apply another.

The site then returns on a shrunken link. Its table must fit that link, under the new ladder, with both agents alive.
"""
import time

from rig.cluster import Cluster, network, save
from rig.deliveries import Deliveries
from rig.script import main, tiercast, until, within


def topped_by(kbps: int) -> dict[str, object]:
    return network(3, {2000: 3.0, 3000: 3.4, 4500: 3.8, kbps: 4.3})


def apply(top_kbps: int, *flags: str) -> str:
    return tiercast("config", "apply", save(topped_by(top_kbps)), *flags)


def case() -> tuple[bool, str]:
    c = Cluster(topped_by(7800), controllers=3, agents=2, proxied=True).up()
    forwarder, viewers = Deliveries(), [c.player(n).join(n) for n in (1, 2, 3)]
    c.kill("c2")
    until("the first change is taken", lambda: apply(7600))
    until("the site has its ladder", lambda: forwarder.load_kbps() == 3 * 7600)
    c.block(c.agents, c.controllers)
    c.block(c.controllers, c.agents)
    c.wipe("c0", "c1")
    c.start(*c.controllers)
    until("the loss shows", lambda: c.ask("status", at="c2")[1].get("lost_copies"))
    until("the cluster has recovered", lambda: tiercast("cluster", "recover", "--accept-loss", "--wait", "30s"))
    until("the cluster serves", lambda: c.ask("status")[1].get("serving"))

    if within(0, lambda: apply(7500)):
        return True, "the network was changed though the site had not reported"
    until("the second change is taken", lambda: apply(7500, "--give-up-unreported"))
    forwarder.link_reads(10_000)
    time.sleep(1)
    c.heal(c.agents, c.controllers)
    c.heal(c.controllers, c.agents)
    fitted = within(20, lambda: forwarder.load_kbps() <= 10_000)
    time.sleep(2)
    stopped = [name for name in c.agents if c.nodes[name].poll() is not None]
    tops = {channel["tiers"][-1]["kbps"] for channel in c.api("config")["channels"]}
    rates = [viewer.kbps for viewer in viewers]
    return bool(stopped or not fitted or tops != {7500} or 0 in rates), (
        f"the viewers have {rates} kbit/s on a link of 10000, the top tiers are {tops}, and these agents stopped: {stopped}")


main(case)
