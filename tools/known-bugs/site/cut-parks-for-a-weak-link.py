#!/usr/bin/env python3
"""Nobody is parked for a weak link.

Old boxes watch five channels at 900 kbit/s (H.264). A premium tablet on weak Wi-Fi has been lowered from one of those
groups to 600 (HEVC). The site is cut to 4,600, in which all fit at 900. With --control the tablet's link is good.
"""
import sys
import time

sys.dont_write_bytecode = True
from rig import Rig, SetUpFailed, channel, main


def play(launcher, control):
    devices = [{"name": "tablet", "distance_heights": 3, "screen_lines": 1600, "switches_codec": True},
               {"name": "old-box", "distance_heights": 3, "screen_lines": 1080, "codecs": ["h264"]}]
    tiers = [{"kbps": 600, "height": 360, "codec": "hevc"}, {"kbps": 900, "height": 540, "codec": "h264"}]
    network = {"sites": [{"site": 0, "uplink_mbps": 100}], "devices": devices, "channels": [channel(n, *tiers) for n in range(1, 6)]}
    with Rig(launcher, network) as rig:
        boxes = [rig.watching(0, n, "standard", "old-box") for n in range(1, 6) for _ in range(2)]
        tablet = rig.watching(0, 1, "premium", "tablet")
        tablet.link = 100_000 if control else 800
        time.sleep(8)
        if not control and tablet.kbps != 600:
            raise SetUpFailed(f"the tablet has {tablet.kbps}")
        rig.budget(0, 4600)
        time.sleep(8)
        parked = sum(not box.kbps for box in boxes)
        return parked > 0, f"the tablet has {tablet.kbps} kbit/s, and {parked} boxes are parked"


main(play)
