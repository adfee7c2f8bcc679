#!/usr/bin/env python3
"""A viewer whose fallback is lost keeps a group, and is told which once it speaks again.

The link is cut just as the site stops being heard, so the site falls back and no controller learns of it. The agent and the
forwarder's disk are then lost, and the link returns. The viewer is silent meanwhile, so the new agent has no address for it.
"""
import time

from rig.cluster import Cluster, network, port
from rig.deliveries import Deliveries
from rig.players import UdpPlayer
from rig.script import main, until, within


def case() -> tuple[bool, str]:
    c = Cluster(network(1, {1000: 2.5, 6000: 4.3}), proxied=True).up()
    forwarder = Deliveries()
    forwarder.link_reads(50_000)
    viewer = UdpPlayer(1, c.ticket(1), port("a0"), channel=1)
    time.sleep(3)
    c.block(["a0"], ["c0"])
    forwarder.link_reads(2000)
    until("the site falls back", lambda: viewer.kbps == 1000, 3, 0.01)
    viewer.silent = True
    c.kill("a0", "c0")  # the controller restarts only so that what the agent had sent never arrives
    c.wipe("f0")
    c.heal(["a0"], ["c0"])
    forwarder.link_reads(50_000)
    time.sleep(5)
    c.start("c0", "f0", "a0")
    c.await_site()
    time.sleep(8)

    def delivered() -> int:
        return forwarder.groups.get(viewer.id, (0, 0))[1]

    silent, viewer.silent = delivered(), False
    told = within(10, lambda: viewer.kbps == delivered() > 0)
    return silent not in (1000, 6000) or not told, f"the silent viewer was sent {silent} kbit/s; it now has {delivered()}, and has heard {viewer.kbps}"


main(case)
