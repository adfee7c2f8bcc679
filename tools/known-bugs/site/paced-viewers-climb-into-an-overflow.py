#!/usr/bin/env python3
"""D5: a paced viewer that overflows is not tried higher.

Four paced viewers, a channel's whole audience, each have a line of 3200 and are on 3000 (at site 1 three screens share one, by port).
The lines widen to 3900, so 3500 fits. With --control each channel has six more viewers, on wide lines. The bug: they go beyond 4000.
"""
import sys, time
sys.dont_write_bytecode = True
from rig import Rig, channel, main, now


def play(launcher, control):
    tiers = (2000, 3.0), (3000, 3.3), (3500, 3.5), (4000, 3.7), (4500, 3.9), (5000, 4.4)
    with Rig(launcher, {"sites": [{"site": "0-1", "uplink_mbps": 1000}], "channels": [channel(1, *tiers)]}) as rig:
        for site in (0, 1) * 6 * control:
            rig.watching(site, 1)
        viewers = [rig.viewer(0, link=3200) for _ in range(4)] + [rig.viewer(1, link=3200, port="home") for _ in range(3)]
        for v in viewers:
            v.paced = True
            v.tune(1)
        time.sleep(15)
        before, began = [v.kbps for v in viewers], now()
        for v in viewers:
            v.link = 3900
            v.moves.clear()
        time.sleep(50)
        moves = [(round(at - began), kbps, reason) for at, _, kbps, reason in viewers[0].moves]
        return any(v.kbps > 4000 for v in viewers), f"from {before} to {[v.kbps for v in viewers]} on lines of 3900; the first one's moves: {moves}"


main(play)
