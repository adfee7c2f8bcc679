#!/usr/bin/env python3
"""B5a: no decision uses a measurement over 5 s old.

A viewer on 400 (its link is 500) loses 3% throughout, and reports every second. Four neighbours report 3% every 2 s, and then are
switched off. Twelve seconds later the viewer's link widens. With --control the neighbours' last reports show no loss: nothing else differs.
"""
import sys, time
sys.dont_write_bytecode = True
from rig import Rig, SetUpFailed, channel, main, now


def play(launcher, control):
    tiers = (400, 2.0), (1000, 2.8), (2000, 3.4), (4000, 3.8), (8000, 4.4)
    with Rig(launcher, {"sites": [{"site": 0, "uplink_mbps": 1000}], "channels": [channel(1, *tiers)]}) as rig:
        others, viewer = [rig.watching(0, 1) for _ in range(4)], rig.watching(0, 1, link=500)
        for v in others:
            v.every_s = 2
        time.sleep(10)
        viewer.loss_ppm = 30_000
        for v in others:
            v.loss_ppm = 0 if control else 30_000
        time.sleep(8)
        if viewer.kbps != 400:
            raise SetUpFailed(f"it has {viewer.kbps}")
        for v in others:
            v.asleep = True
        began = now()
        viewer.moves.clear()
        time.sleep(12)
        viewer.link = 100_000
        time.sleep(23)
        moves = [(round(at - began, 1), kbps, reason) for at, _, kbps, reason in viewer.moves]
        return bool(moves), f"its moves, in seconds after the neighbours' last report: {moves}"


main(play)
