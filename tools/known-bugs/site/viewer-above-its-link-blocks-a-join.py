#!/usr/bin/env python3
"""Priority: no record refuses a viewer so that it is passed over.

max_groups is 1 and the uplink is 100 Mbit/s. Two basic viewers share 1,500 kbit/s of H.264, and the link of one falls so far that it
stays above it. A critical viewer with a link for 500 kbit/s, which all three can play, then joins. With --control no link falls.
"""
import sys, time
sys.dont_write_bytecode = True
from rig import ADMITTED, REASONS, Rig, SetUpFailed, channel, main


def play(launcher, control):
    tier = lambda kbps, codec, score: {"kbps": kbps, "height": 720, "codec": codec, "scores": {"old": score, "both": score}}
    device = {"screen_lines": 1080, "distance_heights": 3}
    network = {"sites": [{"site": 0, "uplink_mbps": 100}], "max_groups": 1,
               "devices": [{"name": "old", "codecs": ["h264"], **device}, {"name": "both", "codecs": ["h264", "hevc"], "switches_codec": True, **device}],
               "channels": [channel(1, tier(300, "hevc", 2.5), tier(500, "h264", 2.8), tier(1500, "h264", 4.2))]}
    with Rig(launcher, network) as rig:
        rig.watching(0, 1, "basic", "old")
        weak = rig.watching(0, 1, "basic", "both")
        time.sleep(4)
        weak.link = weak.link if control else 420
        time.sleep(6)
        if rig.load(0) != 1500:
            raise SetUpFailed(f"the site carries {rig.load(0)} kbit/s")
        asker = rig.viewer(0, "critical", "both", 800)
        answers = [(asker.tune(1), time.sleep(2))[0] for _ in range(3)]
        return answers[0][0] != ADMITTED, (f"the critical viewer's answers were {[(a[0] == ADMITTED, REASONS[a[1]]) for a in answers]}; "
                                           f"the site carries {rig.load(0)} of 100,000 kbit/s")


main(play)
