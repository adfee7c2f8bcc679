#!/usr/bin/env python3
"""The forwarder and the only agent die while a stored join is on its way between them, and the uplink shrinks before they are back.

The smaller link carries the lowest tiers of the two viewers that were watching, and no third. The join counts as made before the
cut, so it is admitted, and its `critical` viewer parks exactly one of them. With --equal it has their priority, and with --basic
a lower one, and is parked itself. With --owner-lives only the forwarder dies.
With --control, the join is made only once both are back. It must then be refused, and nobody may be parked.
"""
import signal
import sys
import time
from typing import Any

from rig.cluster import Cluster, network
from rig.deliveries import Deliveries
from rig.players import call
from rig.script import CONTROL, main, need, until

PRIORITY = "standard" if "--equal" in sys.argv else "basic" if "--basic" in sys.argv else "critical"
DYING = ["f0"] if "--owner-lives" in sys.argv else ["a0", "f0"]
JOINER = 3


def case() -> tuple[bool, str]:
    c = Cluster(network(3), controllers=3).up()
    forwarder, watching = Deliveries(), [c.player(n).join(n) for n in (1, 2)]
    ticket = c.ticket(JOINER, PRIORITY)
    join: dict[str, Any] = {"channel": 3, "device": "tv", "bandwidth_kbps": 50_000}

    def ask() -> str:
        answer = call(watching[0].agents[0], "tune", ticket, join)[1]
        join["id"] = answer["id"]
        return "" if answer["outcome"] == "pending" else str(answer["outcome"])

    forwarder.link_reads(100_000)
    if not CONTROL:
        c.signal("f0", signal.SIGSTOP)  # it only widens the moment in which an install is on its way
        need(not ask(), "the join was answered without the forwarder")
    c.kill(*DYING)
    forwarder.link_reads(5000)
    c.start(*reversed(DYING))
    until("the cut", lambda: all(player.kbps <= 3000 for player in watching), 30)
    outcome = until("the join's answer", ask, 30)
    time.sleep(3)
    parked = {viewer for viewer, (_, kbps) in forwarder.groups.items() if not kbps}
    right: list[set[int]] = [set()] if CONTROL else [{1}, {2}] if PRIORITY == "critical" else [{JOINER}]
    wrong = outcome != ("refused" if CONTROL else "admitted") or parked not in right or forwarder.load_kbps() > 5000
    return wrong, f"the join was {outcome}, and the parked viewers are {sorted(parked)}"


main(case)
