#!/usr/bin/env python3
"""A site's machine (forwarder and only agent) restarts on an old disk, and a viewer gets back the priority of a ticket that it gave up.

Viewer V has a basic ticket, and the operator makes it critical by an override. The disk is copied. V then gets a critical ticket,
and the override is cleared. Under a shortage, the machine restarts on the copy. V is silent for some seconds around that, unless
--talking is given. With --expired, its new ticket has run out by then. With --control, the machine keeps its disk.
"""
from wit import *

NETWORK = {"sites": [{"site": "0-1", "uplink_mbps": 100}], "channels": [channel(n, (400, 2.1), (1000, 3.0), (5000, 4.2)) for n in (1, 2)]}


def play(launcher, control):
    with Wit(launcher, NETWORK) as rig:
        v, other = rig.watching(0, 1, "basic"), rig.watching(0, 2, "standard")
        path, rank = f"/v1/sites/0/priorities/{v.id}", lambda: PRIORITIES[rig.tables[0][v.id][4]]
        rig.api("PUT", path, {"priority": "critical"})
        time.sleep(2)
        rig.copy_disk("f0")
        v.renew(rig.ticket(v.id, 0, "critical", **({"expires_in_s": 7} if "--expired" in sys.argv else {})))
        time.sleep(3)
        cleared = rig.api("DELETE", path)["state"]
        rig.budget(0, 5500)
        time.sleep(5)
        if (cleared, rank(), v.kbps, other.kbps) != ("in_force", "critical", 5000, 400):
            raise SetUpFailed(f"{cleared} {rank()} {v.kbps} {other.kbps}")
        v.asleep, since = "--talking" not in sys.argv, now()
        rig.kill("a0"), rig.kill("f0")
        rig.put_disk("f0", "kept" if control else "empty" if "--empty" in sys.argv else "old")
        rig.restart_all("a0", "f0")
        rig.wait(rig.served, 30, 0.3)
        time.sleep(4)
        state = rig.budget(0, 600)["state"]
        time.sleep(1)
        rows = [(round(e["t"] - since, 1), PRIORITIES[r[4]], r[2]) for e in rig.log if e["kind"] == "delivery" and e["t"] > since and (r := e["rows"].get(v.id))]
        return any(row[1] != "critical" for row in rows), f"V's deliveries (s, priority, kbit/s): {rows}; under a cut ({state}) the standard viewer has {rig.tables[0][other.id][2]}"


main(play)
