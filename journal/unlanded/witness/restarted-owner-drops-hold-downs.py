#!/usr/bin/env python3
"""The owner and the forwarder restart together, the owner gets its sites back ahead of the standby, and all hold-downs are lost.

Twelve viewers were lowered for loss and still report it, so they must wait 200 s. The race is played up to five times.
With --control, the owner is started again only once the standby has taken over.
"""
from wit import *

NETWORK = {"sites": [{"site": "0-3", "uplink_mbps": 100}], "channels": [channel(n, (400, 2.1), (1000, 3.0), (2500, 3.7), (5000, 4.2)) for n in (1, 2, 3)]}


def play(launcher, control):
    with Wit(launcher, NETWORK, agents=2) as rig:
        viewers = [rig.watching(site, n, link=700) for site in range(4) for n in (1, 2, 3)]
        for v in viewers:
            v.link = 1500
        rig.wait(lambda: all(v.kbps == 1000 for v in viewers), 20)
        for v in viewers:
            v.loss_ppm = 30_000
            v.link = 3500
        if not rig.wait(lambda: all(v.moves[-1][3] == "LOSS" and v.kbps < v.moves[-2][2] for v in viewers), 40):
            raise SetUpFailed(f"not all were lowered for loss: {viewers[0].moves}")
        time.sleep(4)
        since, held = now(), {v: v.kbps for v in viewers}
        for _ in range(5):
            time.sleep(4)
            owner = rig.owner(viewers[0])
            rig.kill(owner), rig.kill("f0")
            if control:
                rig.restart("f0")
                rig.wait(lambda: all(rig.owner(v) != owner for v in viewers), 15)
            rig.restart_all(owner, *["f0"] * (not control))
            time.sleep(10)
            raised = [round(m[0] - since) for v in viewers for m in v.moves if m[0] > since and m[2] > held[v]]
            print(f"killed {owner}; the owners are now {sorted({rig.owner(v) for v in viewers})}")
            if raised:
                return True, f"{len(raised)} raises of {len(viewers)} viewers came {min(raised)} s into a hold-down of 200 s"
        return False, "every hold-down held"


main(play)
