#!/usr/bin/env python3
"""The decision: a site may leave 1% unspent rather than raise a viewer, but "gives that up before refusing or parking anyone".

Basic viewers surf at a short site, and hold 4,000 kbit/s. A critical viewer joins. Its goal fits if they are lowered, ending in the last
1%. A standard viewer then asks for another channel every 3 s. With --control the surfing ends before it first asks.
"""
import sys, time
sys.dont_write_bytecode = True
from rig import ADMITTED, REASONS, Rig, SetUpFailed, channel, main


def play(launcher, control):
    network = {"sites": [{"site": 0, "uplink_mbps": 4.82}], "channels": [channel(n, (400, 2.5), (4000, 4.2)) for n in (1, 2, 3, 4)]}
    with Rig(launcher, network) as rig:
        rig.watching(0, 2, "basic"), rig.watching(0, 3, "basic")
        surfers = [rig.watching(0, 2, "basic") for _ in range(2)]

        def surf(seconds, really=True):
            for turn in range(seconds):
                if really:
                    surfers[turn % 2].tune(5 - surfers[turn % 2].channel)
                time.sleep(1)

        surf(12)
        if rig.load(0) != 4400:
            raise SetUpFailed(f"the site has {rig.load(0)} kbit/s")
        critical = rig.watching(0, 1, "critical")
        surf(12, not control)
        asker, refusals = rig.viewer(0, "standard"), []
        for _ in range(10):
            outcome, reason = asker.tune(4)
            surf(3, not control)
            if outcome != ADMITTED and critical.kbps < 4000:
                refusals.append(REASONS[reason])
        best = max(row[2] for viewer, row in rig.tables[0].items() if viewer != critical.id)
        return len(refusals) > 4, (f"after 42 s the critical viewer has {critical.kbps} kbit/s and basic ones {best}; "
                                   f"refusals for room that it was not given: {refusals}")


main(play)
