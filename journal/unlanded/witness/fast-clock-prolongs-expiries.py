#!/usr/bin/env python3
"""With one controller's clock a day fast and another controller down, whatever should end in 5 s lasts a day.

All calls go to the controller whose clock is right. The third controller is then started again, and the clock is set right.
With --control, no clock is wrong.
"""
from wit import *

NETWORK = {"sites": [{"site": "0-3", "uplink_mbps": 100, "tv_share": 0.5}], "channels": [channel(n, (400, 2.1), (1000, 3.0), (5000, 4.2)) for n in (1, 2)]}


def play(launcher, control):
    with Wit(launcher, NETWORK, controllers=3, clocks=("c1",)) as rig:
        watcher = rig.watching(1, 1)
        rig.set_clock("c1", 0 if control else 86_400)
        time.sleep(5)
        rig.kill("c2")
        time.sleep(7)
        viewer = rig.viewer(0, expires_in_s=5)
        states = [rig.budget(1, 0, expires_in_s=5)["state"], rig.budget(2, 90_000, expires_in_s=5)["state"]]
        rig.api("PUT", "/v1/disabled-tiers/2/5000", {"expires_in_s": 5})
        since = now()
        rig.set_clock("c1", 0)
        rig.restart("c2")
        time.sleep(20)
        wrong = [text for text, bad in (("the ticket still joins", viewer.tune(1)[0] == ADMITTED), ("the cut still parks a viewer", watcher.kbps == 0),
                                        ("the budget is still 90,000, above its normal 50,000", rig.budgets[2] == 90_000),
                                        ("the tier is still disabled", rig.api("GET", "/v1/disabled-tiers")["tiers"])) if bad]
        return bool(wrong), f"{now() - since:.0f} s after calls for 5 s {states}: " + ("; ".join(wrong) or "all have ended")


main(play)
