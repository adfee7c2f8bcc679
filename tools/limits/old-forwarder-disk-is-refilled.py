#!/usr/bin/env python3
"""A forwarder that returns with an old disk delivers more than the budget in force only until its agent comes.

The agent is paused until the forwarder has given up waiting for it.
"""
import shutil
import signal
import time

from rig.cluster import Cluster, network, port
from rig.deliveries import Deliveries
from rig.players import UdpPlayer
from rig.script import main, now, until, within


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
    since = now()
    c.start("f0")
    until("the forwarder is back", lambda: forwarder.all("delivery")[-1]["t"] > since)
    time.sleep(3)
    before = forwarder.load_kbps()
    c.signal("a0", signal.SIGCONT)
    fits = within(5, lambda: forwarder.load_kbps() <= 4000 and len(forwarder.groups) == len(viewers))
    return not fits, (f"under a budget of 4000 kbit/s the forwarder delivered {before},"
                      f" and with its agent {forwarder.load_kbps()} to {len(forwarder.groups)} viewers")


main(case)
