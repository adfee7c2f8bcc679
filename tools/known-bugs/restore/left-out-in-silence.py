#!/usr/bin/env python3
"""After a restore, an apply that changes only an uplink makes the join drop a lost device (or, with --groups, a lost
channel). Nobody is told, no copy is left, and its viewer is parked.

With --control nothing is applied after the restore.
"""
import re
import sys
from rig import Viewer, channels, main, network, say, site_returns, time, until

GROUPS = "--groups" in sys.argv


def net(later, uplink=1000):
    if GROUPS:  # channel 2 closes, and channel 3 gets its groups
        return network((1, 3), uplink=uplink).replace("239.10.3.", "239.10.2.") if later else network(uplink=uplink)
    names = ["tv", "wall"] if later else ["tv"]
    devices = ", ".join(f"{{name: {n}, screen_lines: 1080, distance_heights: 3}}" for n in names)
    scores = ", ".join(f"{n}: 3.5" for n in names)
    return (f"devices: [{devices}]\n" + network(uplink=uplink) + "  - {number: 9, name: old-sd, tiers: [{kbps: 4000,"
            f" height: 576, fps: 25, codec: mpeg2, scores: {{{scores}}}, address: '239.10.9.1:5000'}}]}}\n")


def story(c, control):
    c.create(net(False)).start()
    c.must("backup", "backup.json")
    c.apply(net(True))
    viewer = Viewer(c, 1, c.ticket(1))
    request = {"channel": 3 if GROUPS else 1, "device": "tv" if GROUPS else "wall", "bandwidth_kbps": 20000}
    until("the viewer is admitted", lambda: viewer.call("tune", request).get("outcome") == "admitted", 30, 0.5)
    viewer.start()
    time.sleep(2)
    word = b"\x02c3" if GROUPS else b"\x04wall"
    held = lambda: [[m.start() for m in re.finditer(word, p.read_bytes())] + [p.stat().st_size]
                    for p in (c.folder / "data/f").rglob("catalog*")]  # the offsets of its name, then the size
    say("forwarder's copies before:", held())
    c.kill("a")
    c.restore()
    time.sleep(1)
    if not control:
        say(c.apply(net(False, 900)))
    site_returns(c)
    for command in () if control else (["audit"],):
        say(c.run(*command).stdout)
    say("warnings:", [line for line in c.log("c0").splitlines() if ("WARN" in line or "ERROR" in line) and "MacAddr" not in line])
    say("forwarder's copies after:", held())
    devices = [device["name"] for device in c.get("/v1/config")["devices"]]
    return viewer.lost_picture, f"devices {devices}, channels {channels(c)}; {viewer}"


main(story, controllers=1)
