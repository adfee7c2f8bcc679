#!/usr/bin/env python3
"""No decision uses a measurement that is over 5 s old.

A web player's undated reports of a slow link are 8 s on their way, on connections that had opened before. So the agent
knows that they may be that old. The player must not be lowered. With --control they give their age, in `age_ms`.
"""
import http.client
import json
import sys
import time

sys.dont_write_bytecode = True
from rig import Cluster, call, main, need

WAIT_S = 8


def check(cluster: Cluster, control: bool) -> tuple[bool, str]:
    cluster.start()
    agent, ticket = cluster.agents["a"], cluster.ticket(1)
    answer = call(agent, "tune", ticket, {"channel": 1, "device": "tv", "bandwidth_kbps": 50_000})[1]
    need(answer["assignment"]["kbps"] == 7800, f"the player did not start on the highest tier: {answer}")
    links = [http.client.HTTPConnection(agent, timeout=30) for _ in range(4)]
    for link in links:
        link.connect()
    time.sleep(WAIT_S)
    report = json.dumps({"bandwidth_kbps": 2500, **({"age_ms": WAIT_S * 1000} if control else {})})
    for link in links:
        link.request("POST", "/v1/report", report, {"Authorization": f"Bearer {ticket}"})
        need(link.getresponse().status == 200, "a report was refused")
        time.sleep(1)
    kbps = cluster.place(1)["kbps"]
    return kbps < 7800, f"with reports that were over {WAIT_S} s old, the player went from 7800 to {kbps} kbit/s"


main(check)
