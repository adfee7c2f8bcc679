#!/usr/bin/env python3
"""A retry gets the same final answer.

A join is refused for budget, the agent restarts, and the same request is sent again. With --control the agent runs on.
"""
import sys, time
sys.dont_write_bytecode = True
from rig import REASONS, REFUSED, Rig, SetUpFailed, channel, main


def play(launcher, control):
    with Rig(launcher, {"sites": [{"site": 0, "uplink_mbps": 100}], "channels": [channel(1, (1000, 4.3))]}) as rig:
        rig.budget(0, 500)
        viewer = rig.viewer(0)
        first = viewer.tune(1)
        key, clock = next(iter(viewer.answers)), viewer.clock
        if first[0] != REFUSED:
            raise SetUpFailed(f"the join was answered {first}")
        if not control:
            rig.kill("a0")
            rig.start("a0")
            if not rig.wait(lambda: viewer.greet() or viewer.clock >> 48 > clock >> 48, 60, 0.5):
                raise SetUpFailed("the agent did not come back")
        time.sleep(2)
        viewer.repeat(key)
        time.sleep(2)
        return viewer.answers[key] != first, f"the request was refused as {REASONS[first[1]]}, and its retry as {REASONS[viewer.answers[key][1]]}"


main(play)
