#!/usr/bin/env python3
"""A network that is applied after a restore drops a device that was added after the backup, and parks its viewers.

The network has no `devices`, and is applied without --allow-parking. With --control it is not applied.
"""
from rig import Viewer, main, network, say, site_returns, time, until

DEVICES = ("devices: [{name: tv, screen_lines: 1080, distance_heights: 3},"
           " {name: wall, screen_lines: 1080, distance_heights: 3}]\n")


def story(c, control):
    c.create().start()
    c.must("backup", "backup.json")
    c.apply(DEVICES + network())
    viewer = Viewer(c, 1, c.ticket(1))
    request = {"channel": 1, "device": "wall", "bandwidth_kbps": 20000}
    until("the viewer is admitted", lambda: viewer.call("tune", request).get("outcome") == "admitted", 30, 0.5)
    viewer.start()
    time.sleep(2)
    c.kill("a")
    c.restore()
    time.sleep(1)
    if not control:
        say(c.apply(network(uplink=900)))
    site_returns(c)
    devices = [device["name"] for device in c.get("/v1/config")["devices"]]
    return viewer.lost_picture, f"the devices are {devices}; {viewer}"


main(story, controllers=1)
