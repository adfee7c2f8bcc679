#!/usr/bin/env python3
"""A forwarder that returns with an old disk delivers more than the budget in force only until its agent comes.

The agent is paused until the forwarder has given up waiting for it.
"""
import shutil, signal, sys, time
sys.dont_write_bytecode = True
from rig import Rig, SetUpFailed, channel, main, now


def play(launcher, _):
    with Rig(launcher, {"sites": [{"site": 0, "uplink_mbps": 100}], "channels": [channel(n, (1000, 2.5), (6000, 4.3)) for n in (1, 2, 3)]}) as rig:
        viewers = [rig.watching(0, n) for n in (1, 2, 3)]
        shutil.copytree(rig.folder / "data/f", rig.folder / "old")
        if not rig.wait(lambda: rig.budget(0, 4000)["state"] == "in_force", 10):
            raise SetUpFailed("the cut did not come into force")
        rig.signal("a0", signal.SIGSTOP)
        rig.kill("f")
        shutil.rmtree(rig.folder / "data/f")
        shutil.copytree(rig.folder / "old", rig.folder / "data/f")
        time.sleep(0.5)
        since = now()
        rig.start("f")
        if not rig.wait(lambda: any(e["kind"] == "delivery" and e["t"] > since for e in list(rig.log)), 60):
            raise SetUpFailed("the forwarder did not come back")
        time.sleep(3)
        before = rig.load(0)
        rig.signal("a0", signal.SIGCONT)
        fits = rig.wait(lambda: rig.load(0) <= 4000 and len(rig.tables[0]) == len(viewers), 30)
        return not fits, f"under a budget of 4000 kbit/s the forwarder delivered {before}, and with its agent {rig.load(0)} to {len(rig.tables[0])} viewers"


main(play)
