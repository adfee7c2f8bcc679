#!/usr/bin/env python3
"""Screens on one port share their line, each group counted once.

Two screens share a line of 9,000 kbit/s. The budget keeps the premium one at 600. The basic one could ride a 6,000 group that
the site carries anyway, and the line has room for that. With --control the two are on lines of their own.
"""
import sys, time
sys.dont_write_bytecode = True
from rig import Rig, SetUpFailed, channel, main


def play(launcher, control):
    network = {"sites": [{"site": 0, "uplink_mbps": 100}], "channels": [channel(n, (600, 2.3), (6000, 4.3)) for n in (1, 2)]}
    with Rig(launcher, network) as rig:
        rig.budget(0, 8000)
        rig.watching(0, 2, "critical")
        low = rig.watching(0, 1, "premium", link=9000, port="home")
        rider = rig.watching(0, 2, "basic", link=9000, port="next-door" if control else "home")
        time.sleep(25)
        if low.kbps != 600:
            raise SetUpFailed(f"the premium screen has {low.kbps} kbit/s")
        return rider.kbps < 6000, f"on a line of 9000 kbit/s, the premium screen has {low.kbps} and the basic one {rider.kbps}"


main(play)
