#!/usr/bin/env python3
"""A site's machine restarts on an old disk, and a viewer that watches on under a retired key is shut out and misses its move.

The disk is copied. A key is added, V gets a ticket under it and joins, another key is added, and V's is retired. The machine
restarts on the copy, and the budget is cut. With --control, it restarts on an EMPTY disk.
"""
from wit import *

NETWORK = {"sites": [{"site": "0-1", "uplink_mbps": 100}], "channels": [channel(n, (400, 2.1), (1000, 3.0), (5000, 4.2)) for n in (1, 2)]}


def play(launcher, control):
    with Wit(launcher, NETWORK) as rig:
        rig.watching(0, 2)
        time.sleep(2)
        rig.copy_disk("f0")
        key = max(rig.api("POST", "/v1/ticket-keys")["ids"])
        time.sleep(1)
        v = rig.watching(0, 1)
        rig.api("POST", "/v1/ticket-keys")
        rig.api("DELETE", f"/v1/ticket-keys/{key}")
        time.sleep(7)
        rig.kill("a0"), rig.kill("f0")
        since = now()
        rig.put_disk("f0", "empty" if control else "old")
        rig.restart_all("a0", "f0")
        rig.wait(rig.served, 30, 0.3)
        time.sleep(5)
        state = rig.budget(0, 900)["state"]
        time.sleep(10)
        causes = collections.Counter(e["cause"] for e in rig.log if e["kind"] == "identify" and e["viewer"] == v.id and e["t"] > since)
        sent = rig.tables[0][v.id][2]
        return v.kbps != sent, f"10 s after a cut ({state}), V is sent {sent} and was last told {v.kbps}; Identify causes {dict(causes)}"


main(play)
