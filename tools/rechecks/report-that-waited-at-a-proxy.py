#!/usr/bin/env python3
"""No move up rests on a measurement that is over 5 s old.

Two players report a fast link through the example proxy, and each call is 8 s late in reaching it. One dates its reports
and one does not, and neither may be raised. With --control no call is late, and the one that dates them must be raised.
"""
import collections
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from rig import call, main, need

PROXY = "127.0.0.1:17170"
CONFIG = Path(__file__).resolve().parents[2] / "examples/proxy/haproxy.cfg"


def through_proxy(path, ticket, body):
    return call(PROXY, path, ticket, body, under="/site-0")


def check(cluster, control):
    cluster.start()
    agent, tickets = cluster.agents["a"], cluster.tickets([1, 2])
    cluster.run("proxy", "haproxy", "-f", CONFIG, env={"PLAYERS": PROXY, "AGENT_1": agent, "AGENT_2": agent})
    time.sleep(2)
    for channel, ticket in enumerate(tickets, 1):
        answer = through_proxy("tune", ticket, {"channel": channel, "device": "tv", "bandwidth_kbps": 2500})[1]
        need(answer["assignment"]["kbps"] == 2000, f"a player did not start on the lowest tier: {answer}")
    on_the_way, highest = collections.deque(), [0, 0]
    for _ in range(30):
        clock = call(agent, "assignment", tickets[0])[1]
        on_the_way.append([{"clock": clock["clock"], "measured_ms": clock["now_ms"]}, {}])
        if len(on_the_way) > (0 if control else 8):
            for ticket, date in zip(tickets, on_the_way.popleft()):
                through_proxy("report", ticket, {"bandwidth_kbps": 50_000, **date})
        time.sleep(1)
        highest = [max(kbps, cluster.place(viewer)["kbps"]) for viewer, kbps in enumerate(highest, 1)]
    wrong = highest[0] == 2000 if control else max(highest) > 2000
    return wrong, f"the player that dates its reports reached {highest[0]} kbit/s, and the other {highest[1]}"


main(check)
