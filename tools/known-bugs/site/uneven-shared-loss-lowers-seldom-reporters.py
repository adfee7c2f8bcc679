#!/usr/bin/env python3
"""D7: loss that a whole site shares moves nobody.

Ten viewers on perfect links at each site all miss the very same packets of one feed: 0.3% of them, at random, for 40 s.
Each report covers the last second. Sites 0-3 report every 1, 2, 3 and 5 s. Sites 4-7 do too, but each report covers the time since the
last. Sites 8-11, which decide the verdict, are as 0-3, but their feed loses 0.5, 1, 2 or 4%, changing each second. With --control all report exactly 0.3%.
"""
import bisect
import random, sys, time
sys.dont_write_bytecode = True
from rig import Rig, SetUpFailed, channel, main, now, number


def play(launcher, control):
    tiers = (400, 2.0), (1000, 2.8), (2000, 3.4), (4000, 3.8), (8000, 4.4)
    network = {"sites": [{"site": "0-11", "uplink_mbps": 1000}], "channels": [channel(1, *tiers)]}
    lost = {}

    def report(v, span_s):
        times = lost.get((v.site > 7, v.kbps), [])
        share = (bisect.bisect(times, now()) - bisect.bisect(times, now() - span_s)) / max(1, span_s * v.kbps / 10)
        return number(1, v._site_ms()) + number(2, v.link, True) + number(4, 3000 if control and lost else int(1e6 * share))

    with Rig(launcher, network) as rig:
        sites = [[rig.watching(site, 1) for _ in range(10)] for site in range(12)]
        for v in sum(sites, []):
            every_s = (1, 2, 3, 5)[v.site % 4]
            v._measurement = lambda v=v, span_s=every_s if 3 < v.site < 8 else 1: report(v, span_s)
            rig.later(random.random() * every_s, setattr, v, "every_s", every_s)
        time.sleep(22)
        if {v.kbps for v in sum(sites, [])} != {8000}:
            raise SetUpFailed("not all are on 8000")
        for v in sum(sites, []):
            v.moves.clear()
        began, rates = now() + 0.5, {False: [0.003] * 45, True: random.choices((0.005, 0.01, 0.02, 0.04), k=45)}
        lost.update({(gusty, kbps): [began + n * 10 / kbps for n in range(45 * kbps // 10) if random.random() < rates[gusty][n * 10 // kbps]]
                     for gusty in rates for kbps, _ in tiers})
        time.sleep(40)
        moved = [sum(bool(v.moves) for v in site) for site in sites]
        return any(moved[8:]), f"viewers moved, by site: {moved}; lowest tiers at the end: {[min(v.kbps for v in site) for site in sites]}"


main(play)
