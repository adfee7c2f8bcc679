#!/usr/bin/env python3
"""A revoked token of the key folders gets no backup and no other token, while the operator's commands work.

It is tried at a cut-off controller, and after a restore with no site in touch. With --control it is tried at one that has heard.
"""
import json
import time
from pathlib import Path

from rig.cluster import Cluster, network
from rig.script import CONTROL, main, tiercast


def case() -> tuple[bool, str]:
    c = Cluster(network(), controllers=3, proxied=True)
    c.start(*c.controllers)
    c.await_controllers()
    tiercast("access", "grant", "second", "--operator", "--profile", "keys/second.json")
    tiercast("backup", "backup.json")
    c.block(["c2"], ["c0", "c1"])
    c.block(["c0", "c1"], ["c2"])
    time.sleep(3)
    tiercast("access", "revoke", "operator", "--cluster", "keys/second.json")
    statuses = [c.ask("backup?without_quorum=true", at="c0" if CONTROL else "c2")[0]]
    if not CONTROL:
        profile = json.loads(Path("keys/cluster.json").read_text())
        Path("keys/controller-2/own.json").write_text(json.dumps(profile | {"controllers": profile["controllers"][2:]}))
        tiercast("backup", "lone.json", "--without-quorum", "--cluster", "keys/controller-2/own.json")

        c.heal(["c2"], ["c0", "c1"])
        c.heal(["c0", "c1"], ["c2"])
        c.restore("backup.json")
        tiercast("access", "grant", "third")
        statuses += [c.ask("backup")[0], c.ask("tokens", {"name": "thief", "role": "operator"})[0]]
    return 200 in statuses, f"the revoked token was answered {statuses}"


main(case)
