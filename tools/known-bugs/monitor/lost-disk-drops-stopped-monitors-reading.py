#!/usr/bin/env python3
"""Of two monitors, the lower has stopped, and the forwarder comes back with an empty disk. With --control it keeps its disk."""
import shutil
import signal
import time
from readlib import add_monitor, audience, budget, network
from sitelib import main, must


def scene(cluster, control):
    cluster.up(2)
    audience(cluster)
    add_monitor(cluster, "ma", 10)
    add_monitor(cluster, "mb", 50)
    must("the reading", lambda: budget(cluster) == 9400, 10)
    cluster.kill("ma", signal.SIGTERM)
    time.sleep(2)
    cluster.kill("f")
    if not control:
        shutil.rmtree(cluster.folder / "data/f")
    cluster.start("f")
    time.sleep(15)
    alarms = cluster.api("/v1/status").get("alarms", [])
    return budget(cluster) != 9400, f"the budget went from 9400 to {budget(cluster)}, the load is {cluster.watch.load(0)}; monitor_silent: {'monitor_silent' in str(alarms)}"


main(scene, network(), [0], agents=1)
