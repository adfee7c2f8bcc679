#!/usr/bin/env python3
"""A change without leave parks nobody, though a viewer turns to the removed channel after the API's own check.

The viewer turns there at about the moment of the change, again and again, until the site has had to keep the channel three
times. Each time the link then shrinks, and the viewer must step down the closed channel's ladder.
"""
import random
import threading
import time
from typing import Optional

from rig.cluster import Cluster, network
from rig.deliveries import Deliveries
from rig.script import SetUpFailed, main, within


def case() -> tuple[bool, str]:
    c = Cluster(network(2, {1000: 2.5, 3000: 4.3})).up()
    forwarder, viewer, whole, kept = Deliveries(), c.player(1).join(1), c.api("config"), 0
    fewer = {**whole, "channels": whole["channels"][:1]}
    for _ in range(300):
        answers: list[Optional[str]] = []
        turn = threading.Timer(random.uniform(0, 0.03), lambda: answers.append(viewer.tune(2)))
        turn.start()
        status = c.ask("config", {"config": fewer}, "PUT")[0]
        turn.join()
        if status == 200 and answers == ["admitted"]:
            kept += 1
            time.sleep(1)
            before, alarms = viewer.kbps, [alarm["name"] for alarm in c.api("status")["alarms"]]
            forwarder.link_reads(2_000)
            within(5, lambda: viewer.kbps < 3000)
            time.sleep(1)
            if before == 0 or viewer.kbps != 1000 or "change_put_off" not in alarms:
                return True, f"the viewer had {before} kbit/s, and {viewer.kbps} after a cut; the alarms were {alarms}"
            forwarder.link_reads(100_000)
        if kept == 3:
            return False, "the site kept the channel three times, and its viewer never lost the picture"
        viewer.tune(1)
        c.api("config", {"config": whole}, "PUT")
        time.sleep(0.3)
    raise SetUpFailed(f"the viewer won the race only {kept} times")


main(case)
