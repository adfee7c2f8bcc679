#!/usr/bin/env python3
"""A viewer has the priority of the newest valid ticket that it has shown.

A viewer has a basic ticket, and joins with a critical one of the next key. That key is retired, and the viewer changes
channel with its basic ticket. It must then be basic. With --control the critical ticket expires, and no key is retired.
"""
import sys
import time

sys.dont_write_bytecode = True
from rig import Cluster, call, main, need, until


def check(cluster: Cluster, control: bool) -> tuple[bool, str]:
    def tunes(ticket: str, channel: int) -> bool:
        return bool(call(cluster.agents["a"], "tune", ticket, {"channel": channel, "device": "tv"})[0] == 200)

    cluster.start()
    basic = cluster.ticket(1, priority="basic")
    cluster.cli("access", "rotate-ticket-key")
    critical = cluster.ticket(1, priority="critical", **({"expires_in_s": 8} if control else {}))
    need(until(lambda: tunes(critical, 1), 20), "the critical ticket was not admitted")
    if not control:
        cluster.cli("access", "rotate-ticket-key")
        cluster.api("/v1/ticket-keys/2", method="DELETE")
    need(until(lambda: call(cluster.agents["a"], "tune", critical, {"channel": 1, "device": "tv"})[0] in (401, 409), 20, 1),
         "the critical ticket still works")
    need(until(lambda: tunes(basic, 2), 20), "the basic ticket was not admitted")
    time.sleep(2)
    priority = cluster.place(1)["priority"]
    return priority != "basic", f"the viewer's only valid ticket is basic, and it is {priority}"


main(check)
