#!/usr/bin/env python3
"""A change of the configuration parks nobody without leave.

These are the two calls of `tiercast config apply`, for a network that lacks a channel. A viewer turns to that channel between them.
With --control it stays where it is.
"""
import sys, time
sys.dont_write_bytecode = True
from rig import Rig, SetUpFailed, channel, main


def play(launcher, control):
    network = {"sites": [{"site": 0, "uplink_mbps": 100}], "channels": [channel(1, (3000, 4.3)), channel(2, (3000, 4.3))]}
    with Rig(launcher, network) as rig:
        viewer = rig.watching(0, 1)
        config = rig.api("GET", "/v1/config")
        change = {"config": {**config, "channels": config["channels"][:1]}}
        preview = rig.api("POST", "/v1/config/preview", change)
        if preview["impact"].get("total", {}).get("parked"):
            raise SetUpFailed("the preview foresaw parking")
        if not control:
            viewer.tune(2)
        status, _ = rig.call("PUT", "/v1/config", {**change, "base_version": preview["base_version"]})
        time.sleep(3)
        return viewer.kbps == 0, f"the change was answered {status}, and the viewer has {viewer.kbps} kbit/s"


main(play)
