#!/usr/bin/env python3
"""The decision: a viewer's options are the tiers up to its ceiling. "A channel change is placed by the link's rate alone."

A premium viewer has always reported 600 kbit/s. It passes a channel whose only tier is 3,000, and turns to one that has 400 and 3,000.
The budget is full, so a standard viewer pays for whatever it is given. With --control the channel that it passes has a tier of 400.
"""
import sys, time
sys.dont_write_bytecode = True
from rig import Rig, SetUpFailed, channel, main


def play(launcher, control):
    network = {"sites": [{"site": 0, "uplink_mbps": 7.2}],
               "channels": [channel(1, (400 if control else 3000, 4.2)), channel(2, (400, 2.5), (3000, 4.2)), channel(3, (400, 2.5), (3000, 4.2))]}
    with Rig(launcher, network) as rig:
        weak = rig.watching(0, 1, "premium", link=600)
        rig.watching(0, 1, "standard")
        other = rig.watching(0, 3, "standard")
        time.sleep(8)
        if other.kbps != 3000:
            raise SetUpFailed(f"the neighbour has {other.kbps}")
        weak.moves.clear(), other.moves.clear()
        weak.tune(2)
        time.sleep(14)
        told = lambda viewer: [(round(at - weak.moves[0][0], 1), kbps, reason) for at, _, kbps, reason in viewer.moves]
        return any(move[2] > 600 for move in weak.moves), f"the viewer with a link of 600 got {told(weak)}, and its neighbour {told(other)}"


main(play)
