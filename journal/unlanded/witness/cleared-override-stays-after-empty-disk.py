#!/usr/bin/env python3
"""After a site's machine has restarted on an empty disk, clearing an override is answered `in_force`, but the override's priority stays.

V has a basic ticket and a critical override. It reports all along, and watches on after its ticket has run out (with --silent, the
ticket is valid and V is silent). Forwarder and agent restart, the override is cleared, and the budget is cut. With --control, the disk is kept.
"""
from wit import *

NETWORK = {"sites": [{"site": "0-1", "uplink_mbps": 100}], "channels": [channel(n, (400, 2.1), (1000, 3.0), (5000, 4.2)) for n in (1, 2)]}


def play(launcher, control):
    with Wit(launcher, NETWORK) as rig:
        silent = "--silent" in sys.argv
        v, other = rig.watching(0, 1, "basic", expires_in_s=0 if silent else 5), rig.watching(0, 2, "premium")
        rig.api("PUT", path := f"/v1/sites/0/priorities/{v.id}", {"priority": "critical"})
        time.sleep(6)
        v.asleep = silent
        rig.kill("a0"), rig.kill("f0")
        rig.put_disk("f0", "kept" if control else "empty")
        rig.restart_all("a0", "f0")
        rig.wait(rig.served, 30, 0.3)
        time.sleep(4)
        state = rig.api("DELETE", path)["state"]
        time.sleep(5)
        rig.budget(0, 600)
        time.sleep(1)
        rank = PRIORITIES[rig.tables[0][v.id][4]]
        return state == "in_force" and rank != "basic", f"6 s after the clearing ({state}), V is {rank}; under a cut it has {rig.tables[0][v.id][2]}, and the premium viewer {other.kbps}"


main(play)
