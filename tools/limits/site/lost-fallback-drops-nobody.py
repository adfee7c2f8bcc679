#!/usr/bin/env python3
"""A viewer whose fallback is lost keeps a group, and is told which once it speaks again.

The link is cut just as the site stops being heard, so the site falls back and no controller learns of it. The agent and the
forwarder's disk are then lost, and the link returns. The viewer is silent meanwhile, so the new agent has no address for it.
"""
import shutil, sys, time
sys.dont_write_bytecode = True
from rig import Rig, SetUpFailed, channel, main


def play(launcher, _):
    with Rig(launcher, {"sites": [{"site": 0, "uplink_mbps": 100}], "channels": [channel(1, (1000, 2.5), (6000, 4.3))]}, proxies=True) as rig:
        rig.capacity[0] = 50_000
        viewer = rig.watching(0, 1)
        time.sleep(3)
        rig.block([("a0", "c0")])
        rig.capacity[0] = 2000
        if not rig.wait(lambda: viewer.kbps == 1000, 3):
            raise SetUpFailed("the site did not fall back")
        link, viewer.link = viewer.link, None
        for name in "a0", "f", "c0":  # the controller restarts only so that what the agent had sent never arrives
            rig.kill(name)
        rig.block([("a0", "c0")], False)
        shutil.rmtree(rig.folder / "data/f")
        rig.capacity[0] = 50_000
        time.sleep(5)
        for name in "c0", "f", "a0":
            rig.start(name)
        if not rig.wait(rig.served, 90, 0.3):
            raise SetUpFailed("the site did not come back")
        time.sleep(8)

        def delivered():
            return rig.tables[0].get(viewer.id, (0, 0, 0))[2]

        silent = delivered()
        viewer.link = link
        told = rig.wait(lambda: viewer.kbps == delivered() > 0, 10)
        return silent == 0 or not told, f"the silent viewer was sent {silent} kbit/s; it now has {delivered()}, and has heard {viewer.kbps}"


main(play)
