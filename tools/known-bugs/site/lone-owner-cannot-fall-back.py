#!/usr/bin/env python3
"""A site's standby has been stopped. Two of three controllers are paused, and the forwarder restarts on its own disk.
Then the link shrinks, and the site must fall back. The control does not restart the forwarder."""
import signal, time
from rig import Rig, SetUpFailed, channel, main

NETWORK = {"sites": [{"site": 0, "uplink_mbps": 100}], "channels": [channel(n, (1000, 3.0), (2000, 3.5), (4000, 4.2)) for n in (1, 2, 3)]}


def play(launcher, control):
    with Rig(launcher, NETWORK, controllers=3, agents=2) as rig:
        rig.capacity[0] = 50000
        for n in 1, 2, 3:
            rig.watching(0, n)
        if not rig.wait(lambda: rig.load(0) == 12000, 20):
            raise SetUpFailed("the viewers did not rise")
        rig.kill("a1", signal.SIGTERM)
        time.sleep(2)
        for name in "c1", "c2":
            rig.signal(name, signal.SIGSTOP)
        time.sleep(3)
        if not control:
            rig.kill("f")
            seen = len(rig.log)
            rig.start("f")
            if not rig.wait(lambda: any(e["kind"] == "delivery" and e["rows"] for e in rig.log[seen:]), 30):
                raise SetUpFailed("the forwarder did not come back")
        time.sleep(3)
        rig.capacity[0] = 9000
        return not rig.wait(lambda: rig.load(0) <= 9000, 6), f"the site delivers {rig.load(0)} kbit/s on a link of 9000"


main(play)
