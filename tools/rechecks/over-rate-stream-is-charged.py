#!/usr/bin/env python3
"""A tier that sends twice its rate is charged for it, at the lower priority's cost. Disabling it for a while moves its viewer."""
import time

from rig.cluster import group
from rig.multicast import Recorder, bridged, padding, play
from rig.script import main, now, tiercast, until, within

BUDGET_KBPS = 4600


def case() -> tuple[bool, str]:
    cluster = bridged(lines=2, channels=2, upper_kbps=2000).up()
    cluster.budget(BUDGET_KBPS)
    play(padding(group(1, 1), 500), padding(group(1, 2), 4000), padding(group(2, 1), 500), padding(group(2, 2), 2000))
    recorder = Recorder()
    premium, basic = cluster.player(1, "premium").join(1), cluster.player(2, "basic").join(2)
    until("both have the upper tier", lambda: premium.kbps == basic.kbps == 2000, 10)
    began = now()
    within(15, lambda: basic.kbps == 500)
    refit = now() - began
    time.sleep(8)
    carried = recorder.kbps("up0", now() - 5, now())
    fits = carried <= BUDGET_KBPS and premium.kbps == 2000

    tiercast("channel", 1, "--disable-tier", 2000, "--for", "6s")
    left = within(2, lambda: premium.kbps == 500)
    explained = "has been disabled" in " ".join(tiercast("why", premium.id, "--site", 0).split())
    returned = within(15, lambda: premium.kbps == 2000)
    seen = f"refitted after {refit:.1f} s to {carried} of {BUDGET_KBPS} kbit/s; once disabled: {left=}, {explained=}, {returned=}"
    return not (fits and left and explained and returned), seen


main(case)
