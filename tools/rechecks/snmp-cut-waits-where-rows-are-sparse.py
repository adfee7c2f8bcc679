#!/usr/bin/env python3
"""With stable_indexes, a cut at a large device counts at once, though its ifIndex values have gaps.

The device has 4,000 interfaces, takes 2 ms for a value, gives its sysUpTime and never changes its table. Its rows are 512 apart, as on
switches that put slot and port into ifIndex. One of two uplinks goes down, twice. With --control the rows are 1, 2, 3 and so on."""
import time
from pathlib import Path

from rig.cluster import Cluster, network
from rig.script import CONTROL, LAUNCHER, main, now, spawn, until, within
from rig.switch import ADDRESS, Switch

STEP = 1 if CONTROL else 512


def case() -> tuple[bool, str]:
    cluster = Cluster(network(mbps=10000)).up()
    switch = Switch({n * STEP: f"eth{n}" for n in range(1, 4001)}, seconds_per_value=0.002)
    Path("switch.yaml").write_text("address: %s:%d\ncommunity: trial\ninterfaces: [eth1, eth2]\nstable_indexes: true" % ADDRESS)
    spawn("monitor", LAUNCHER, "monitor", "--keys", "keys/monitor", "--snmp", "switch.yaml")
    waits = []
    for _ in range(2):
        switch.set_up(2 * STEP, True)
        until("the budget follows the two uplinks", lambda: cluster.site()["budget_kbps"] == 1880000)
        time.sleep(3)
        switch.set_up(2 * STEP, False)
        began = now()
        within(40, lambda: cluster.site()["budget_kbps"] == 940000)
        waits.append(round(now() - began, 1))
    return max(waits) > 3, f"with polls 250 ms apart, the cuts reached the budget after {waits} s"


main(case)
