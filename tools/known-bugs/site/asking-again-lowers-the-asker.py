#!/usr/bin/env python3
"""Priority: no record lowers a viewer so that it is passed over, whatever reason it gives.

A critical viewer has 4,000 kbit/s at a short site where two basic viewers surf. It asks for the channel that it has, as a player does
when it is restarted. The lowest tiers and its own leave 2% of the budget free. With --control they leave 4%.
"""
import sys, time
sys.dont_write_bytecode = True
from rig import Rig, SetUpFailed, channel, main


def play(launcher, control):
    network = {"sites": [{"site": 0, "uplink_mbps": 5 if control else 4.9}], "channels": [channel(n, (400, 2.5), (4000, 4.2)) for n in (1, 2, 3)]}
    with Rig(launcher, network) as rig:
        viewer = rig.watching(0, 1, "critical")
        rig.watching(0, 2, "basic"), rig.watching(0, 3, "basic")
        surfers = [rig.watching(0, 2, "basic") for _ in range(2)]
        for turn in range(12):
            surfers[turn % 2].tune(5 - surfers[turn % 2].channel)
            time.sleep(1)
        if (viewer.kbps, rig.load(0)) != (4000, 4800):
            raise SetUpFailed(f"the viewer has {viewer.kbps} and the site {rig.load(0)}")
        viewer.moves.clear()
        viewer.tune(1)
        for turn in range(12):
            surfers[turn % 2].tune(5 - surfers[turn % 2].channel)
            time.sleep(1)
        moves = [(round(at - viewer.moves[0][0], 1), kbps, reason) for at, _, kbps, reason in viewer.moves]
        return any(move[1] < 4000 for move in moves), f"the critical viewer had 4,000 kbit/s, asked again and got {moves}"


main(play)
