#!/usr/bin/env python3
"""A late declaration never overwrites its source's newer one.

A source cuts a site (sequence 1) and withdraws (sequence 2). Other sources, one at a time, then declare and withdraw, as when each
incident has a name of its own. A copy of the first cut then arrives. With --control there are 10 other sources, and not 64.
"""
import sys, time
sys.dont_write_bytecode = True
from rig import Rig, channel, main


def play(launcher, control):
    with Rig(launcher, {"sites": [{"site": 0, "uplink_mbps": 100}], "channels": [channel(1, (3000, 4.3))]}) as rig:
        viewer = rig.watching(0, 1)
        rig.budget(0, 1000, "noc", sequence=1)
        rig.budget(0, None, "noc", sequence=2)
        for incident in range(10 if control else 64):
            rig.budget(0, 90_000, f"incident-{incident}", sequence=1)
            rig.budget(0, None, f"incident-{incident}", sequence=2)
        late = rig.budget(0, 1000, "noc", sequence=1)
        time.sleep(2)
        return late["state"] == "in_force", f"the late copy was answered `{late['state']}`; the budget is {rig.budgets[0]} and the viewer has {viewer.kbps} kbit/s"


main(play)
