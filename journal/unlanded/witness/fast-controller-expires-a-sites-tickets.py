#!/usr/bin/env python3
"""A site that hears only one controller takes that one's wrong clock for true, though its own is right and it had the right time.

c1 is a day fast. c2 is killed, and the link between the agent and c0 fails, so that the site goes on with a quorum. A viewer whose ticket has an hour left asks.
With --partition, the site and c1 are instead parted from c0 and c2, which did not show it.
With --control, no clock is wrong.
"""
from wit import *

NETWORK = {"sites": [{"site": "0-1", "uplink_mbps": 100}], "channels": [channel(n, (400, 2.1), (1000, 3.0), (5000, 4.2)) for n in (1, 2)]}


def play(launcher, control):
    with Wit(launcher, NETWORK, controllers=3, proxies=True, clocks=("c1",)) as rig:
        rig.api("PUT", "/v1/disabled-tiers/1/5000", {"expires_in_s": 3600})
        time.sleep(1)
        v = rig.watching(0, 1, expires_in_s=3600)
        rig.set_clock("c1", 0 if control else 86_400)
        time.sleep(5)
        if "--partition" not in sys.argv:
            rig.kill("c2"), rig.block(rig.ways(["a0"], ["c0"]))
        else:
            rig.block(rig.ways(["a0", "c1"], ["c0", "c2"]))
        time.sleep(14)
        kbps, (outcome, reason) = v.kbps, v.tune(2)
        return reason == 29 or kbps == 5000, f"the viewer has {kbps} (5000 is disabled for an hour); its request has outcome {outcome}, reason {REASONS[reason]}"


main(play)
