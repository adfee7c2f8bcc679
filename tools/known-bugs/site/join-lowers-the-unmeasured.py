#!/usr/bin/env python3
"""A lower priority's request does not lower a higher priority at a site with room to spare.

With max_groups 2, a critical phone and a critical TV hold a group each, and have stopped reporting. A basic viewer joins on a
link that is below both groups. With --control the two go on reporting.
"""
import sys, time
sys.dont_write_bytecode = True
from rig import Rig, SetUpFailed, channel, main


def play(launcher, control):
    tier = lambda kbps, phone, tv: {"kbps": kbps, "height": 720, "codec": "h264", "scores": {"phone": phone, "tablet": tv, "tv": tv}}
    channels = [channel(1, tier(600, 2.5, 2.0), tier(1800, 4.1, 3.0), tier(6000, 4.5, 4.3))]
    with Rig(launcher, {"sites": [{"site": 0, "uplink_mbps": 100}], "max_groups": 2, "channels": channels}) as rig:
        phone = rig.watching(0, 1, "critical", "phone")
        tv = rig.watching(0, 1, "critical")
        if not control:
            phone.link = tv.link = None
        time.sleep(5)
        if (phone.kbps, tv.kbps) != (1800, 6000) and not control:
            raise SetUpFailed(f"they have {phone.kbps} and {tv.kbps} kbit/s")
        rig.viewer(0, "basic", link=800).tune(1)
        time.sleep(2)
        return phone.kbps < 1800 or tv.kbps < 6000, f"after the basic join the critical phone has {phone.kbps} kbit/s and the TV {tv.kbps}"


main(play)
