#!/usr/bin/env python3
"""Priority: no record lowers a viewer so that it is passed over, whatever reason it gives.

Nobody surfs. One critical viewer has 1,000 kbit/s. Another waits for a tier that could never fit, and would gain more per kbit/s.
The first asks for the channel that it has, as a player does when it is restarted. With --control the other would gain less.
"""
import sys, time
sys.dont_write_bytecode = True
from rig import Rig, SetUpFailed, channel, main


def play(launcher, control):
    network = {"sites": [{"site": 0, "uplink_mbps": 2.5}],
               "channels": [channel(1, (400, 3.5), (1000, 4.2)), channel(2, (400, 3.8 if control else 2.0), (3000, 4.2))]}
    with Rig(launcher, network) as rig:
        viewer = rig.watching(0, 1, "critical")
        rig.watching(0, 2, "critical")
        time.sleep(20)
        if (viewer.kbps, rig.load(0)) != (1000, 1400):
            raise SetUpFailed(f"the viewer has {viewer.kbps} and the site {rig.load(0)}")
        viewer.moves.clear()
        viewer.tune(1)
        time.sleep(12)
        moves = [(round(at - viewer.moves[0][0], 1), kbps, reason) for at, _, kbps, reason in viewer.moves]
        return any(move[1] < 1000 for move in moves), f"with 44% of the budget free, the critical viewer had 1,000 kbit/s, asked again and got {moves}"


main(play)
