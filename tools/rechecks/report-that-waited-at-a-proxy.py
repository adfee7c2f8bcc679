#!/usr/bin/env python3
"""No move rests on a measurement that is over 5 s old.

Two players report a fast link through the example proxy, and each call is 8 s late in reaching it. One dates its reports
and one does not, and neither may be raised. A third reports a slow link without a date, and may not be lowered.
With --control no call is late, and the one that dates them must be raised.
"""
import collections
import time
from typing import Any

from rig.cluster import Cluster, network
from rig.players import call, exchange, start_low
from rig.script import CONTROL, ROOT, main, spawn

PROXY, SITE = "127.0.0.1:17170", "/site-0"


def case() -> tuple[bool, str]:
    cluster = Cluster(network()).up()
    agent, tickets = cluster.address("a0"), [cluster.ticket(1), cluster.ticket(2)]
    spawn("proxy", "haproxy", "-f", ROOT / "examples/proxy/haproxy.cfg", PLAYERS=PROXY, AGENT_1=agent, AGENT_2=agent)
    time.sleep(2)
    for channel, ticket in enumerate(tickets, 1):
        start_low(PROXY, ticket, channel, under=SITE)
    third = cluster.ticket(3)
    top = call(agent, "tune", third, {"channel": 1, "device": "tv"})[1]["assignment"]["kbps"]
    on_the_way: collections.deque[list[dict[str, Any]]] = collections.deque()
    highest = [0, 0]
    for _ in range(30):
        clock = call(agent, "assignment", tickets[0])[1]
        on_the_way.append([{"clock": clock["clock"], "measured_ms": clock["now_ms"]}, {}])
        if len(on_the_way) > (0 if CONTROL else 8):
            for ticket, date in zip(tickets, on_the_way.popleft()):
                exchange(PROXY, f"{SITE}/v1/report", ticket, {"bandwidth_kbps": 50_000, **date})
            exchange(PROXY, f"{SITE}/v1/report", third, {"bandwidth_kbps": 2500})
        time.sleep(1)
        highest = [max(kbps, cluster.place(viewer)["kbps"]) for viewer, kbps in enumerate(highest, 1)]
    wrong = highest[0] == 2000 if CONTROL else max(highest) > 2000 or cluster.place(3)["kbps"] < top
    return wrong, (f"the player that dates its reports reached {highest[0]} kbit/s, and the other {highest[1]}; "
                   f"the third went from {top} to {cluster.place(3)['kbps']}")


main(case)
