#!/usr/bin/env python3
"""The two lower tiers of a premium viewer's channel die together, at a site that has no room to hear another.

A basic viewer must give way, so that the premium one gets the third tier. With --roomy the site can hear the second."""
import sys
import time

from rig.cluster import group
from rig.multicast import Recorder, bridged, padding, play
from rig.script import main, need, now

RATES = (500, 1000, 1500)
BUDGET_KBPS = 2500 if "--roomy" in sys.argv else 2000
DEATH_S = 20


def case() -> tuple[bool, str]:
    cluster = bridged(lines=2, channels=2, ladder=dict(zip(RATES, (3.0, 3.5, 4.3))))
    cluster.up().budget(BUDGET_KBPS)
    recorder, began = Recorder(), now()
    play(*(padding(group(channel, tier), kbps, seconds=DEATH_S if channel == 1 and tier < 3 else 120)
           for channel in (1, 2) for tier, kbps in enumerate(RATES, 1)))
    premium = cluster.player(1, priority="premium")
    premium.link_kbps = 700
    premium.join(1)
    basic = cluster.player(2, priority="basic").join(2)
    need(now() < began + DEATH_S - 3 and (premium.kbps, basic.kbps) == (500, 1500), "the site was not full in time")
    time.sleep(began + DEATH_S + 80 - now())

    back = next((packet.at - began - DEATH_S for packet in recorder.read("tv1") if packet.group == group(1, 3)), None)
    most = max(recorder.kbps("up0", began + second, began + second + 1) for second in range(DEATH_S, DEATH_S + 79))
    plays = recorder.kbps("tv1", now() - 1, now()) > 0
    return not plays or most > BUDGET_KBPS, f"the third tier came after {back and round(back)} s; the uplink carried at most {most} kbit/s"


main(case)
