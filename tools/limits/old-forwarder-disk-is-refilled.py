#!/usr/bin/env python3
"""A forwarder that returns with an old disk never delivers more than the budget in force, though its agent is paused."""
import shutil
import signal
import time

from rig.cluster import Cluster, network, port
from rig.deliveries import Deliveries
from rig.players import UdpPlayer
from rig.script import main, until, within


def case() -> tuple[bool, str]:
    c = Cluster(network(3, {1000: 2.5, 6000: 4.3})).up()
    forwarder = Deliveries()
    viewers = [UdpPlayer(n, c.ticket(n), port("a0"), channel=n) for n in (1, 2, 3)]
    shutil.copytree("data/f0", "old")
    until("the cut is in force", lambda: c.budget(4000) == "in_force", 10)
    c.signal("a0", signal.SIGSTOP)
    c.wipe("f0")
    shutil.copytree("old", "data/f0")
    time.sleep(0.5)
    c.start("f0")
    time.sleep(10)
    before = forwarder.load_kbps()
    c.signal("a0", signal.SIGCONT)
    fits = within(5, lambda: forwarder.load_kbps() <= 4000 and len(forwarder.groups) == len(viewers))
    return before > 4000 or not fits, (f"under a budget of 4000 kbit/s the forwarder last showed {before},"
                      f" and with its agent {forwarder.load_kbps()} to {len(forwarder.groups)} viewers")


main(case)
