#!/usr/bin/env python3
"""A change without leave parks nobody, though a viewer turns to the removed channel after the API's own check.

The viewer turns there at about the moment of the change, again and again, until the site has had to keep the channel three
times. Each time the link then shrinks, and the viewer must step down the closed channel's ladder.
"""
import random, sys, threading, time
sys.dont_write_bytecode = True
from rig import ADMITTED, Rig, SetUpFailed, channel, main


def play(launcher, control):
    tiers = [(1000, 2.5), (3000, 4.3)]
    with Rig(launcher, {"sites": [{"site": 0, "uplink_mbps": 100}], "channels": [channel(1, *tiers), channel(2, *tiers)]}) as rig:
        viewer, whole, kept = rig.watching(0, 1), rig.api("GET", "/v1/config"), 0
        fewer = {**whole, "channels": whole["channels"][:1]}
        for _ in range(300):
            answers = []
            turn = threading.Timer(random.uniform(0, 0.02), lambda: answers.append(viewer.tune(2)[0]))
            turn.start()
            status, _ = rig.call("PUT", "/v1/config", {"config": fewer})
            turn.join()
            if status == 200 and answers == [ADMITTED]:
                kept += 1
                time.sleep(1)
                before, alarms = viewer.kbps, [alarm["name"] for alarm in rig.api("GET", "/v1/status")["alarms"]]
                rig.capacity[0] = 2_000
                rig.wait(lambda: viewer.kbps < 3000, 5)
                time.sleep(1)
                if before == 0 or viewer.kbps != 1000 or "change_put_off" not in alarms:
                    return True, f"the viewer had {before} kbit/s, and {viewer.kbps} after a cut; the alarms were {alarms}"
                rig.capacity[0] = 100_000
            if kept == 3:
                return False, "the site kept the channel three times, and its viewer never lost the picture"
            viewer.tune(1)
            rig.api("PUT", "/v1/config", {"config": whole})
            time.sleep(0.3)
        raise SetUpFailed(f"the viewer won the race only {kept} times")


main(play)
