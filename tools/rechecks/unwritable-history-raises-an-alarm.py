#!/usr/bin/env python3
"""A controller that cannot write its history records nothing, and must raise an alarm.

Its folder lies under a plain file here. A full disk that holds only the history does the same.
"""
from pathlib import Path

from rig.cluster import Cluster, network
from rig.script import log, main, until, within


def case() -> tuple[bool, str]:
    c = Cluster(network())
    Path("file").touch()
    c.flags["c0"] = ["--history", "file/history"]
    c.start("c0")
    c.await_controllers()
    until("the history fails to write", lambda: "Some history is lost" in log("c0"))

    def alarms() -> list[str]:
        return [alarm["name"] for alarm in c.api("status")["alarms"]]

    within(10, lambda: "history" in alarms())
    raised = alarms()
    return "history" not in raised, f"nothing is recorded, and the alarms are {raised}"


main(case)
