#!/usr/bin/env python3
"""A forwarder that only counts bytes counts an old group for at most 2 s, even if it is paused.

It is paused for 5 s as a handoff begins. It is judged by its counters, and nothing that it says after the pause may show
the handoff. With --control it is not paused."""
import signal
import time

from rig.cluster import Cluster, network, port
from rig.deliveries import Deliveries
from rig.players import UdpPlayer
from rig.script import CONTROL, main, until


def case() -> tuple[bool, str]:
    c = Cluster(network(1, {1000: 2.5, 3000: 4.3})).up()
    forwarder = Deliveries()
    c.budget(1000)
    UdpPlayer(1, c.ticket(1), port("a0"), channel=1)
    time.sleep(2)
    c.budget(None)
    until("a handoff begins", lambda: forwarder.handoffs, 20, 0.002)
    if not CONTROL:
        c.signal("f0", signal.SIGSTOP)
        time.sleep(5)
        c.signal("f0", signal.SIGCONT)
    time.sleep(4)
    shown, counts = [e["at"] for e in forwarder.all("delivery") if e["handoffs"]], forwarder.all("counters")
    began, last = shown[0], counts[-1]
    first = [e for e in counts if e["at"] < began][-1]
    old = ((last["bytes"] - first["bytes"]) / 125 - 3000 * (last["at"] - began)) / 1000 - (began - first["at"])
    latest = max(shown + [e["at"] for e in counts if e["load"] > 3000]) - began
    return old > 2 or latest > 2, f"the old group was counted for {old:.2f} s of the handoff, and last shown after {latest:.2f} s"


main(case)
