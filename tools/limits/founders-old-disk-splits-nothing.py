#!/usr/bin/env python3
"""A cluster grows from one controller to three, and its founder restarts with a disk from when it was alone.

Whatever the founder then confirms, the other two must have, also after each has stood still. --control keeps its own disk.
"""
import shutil
import signal
import time
from itertools import count

from rig.cluster import API, Cluster, network
from rig.players import exchange
from rig.script import CONTROL, main, need, now, tiercast, until, within

SITES = 12  # one for each shard
RATES = count(50_000)


def grow(c: Cluster) -> None:
    c.controllers += ["c1", "c2"]
    for name in "c1", "c2":
        tiercast("cluster", "add", c.address(name))
        c.start(name)
        until(f"{name} has joined", lambda: exchange(c.address(name, API), "/healthz")[0] == 200)
    c.kill("c0", gently=True)
    c.start("c0")  # it shares its shards only with the others in --peer
    c.await_controllers()
    for _ in range(2):
        time.sleep(5)  # the newcomers are promoted, and the leaders spread
        until("the cluster has grown", lambda: c.api("safe-to-restart/controller/0", at="c1").get("safe"), 120)


def lost(c: Cluster, seconds: float) -> tuple[int, list[int], list[int]]:
    """How much controller 0 confirms in this time, and the budgets and revocations of those that controller 1 lacks."""
    budgets: dict[int, int] = {}
    viewers: list[int] = []
    end = now() + seconds
    while now() < end and not (len(budgets) == SITES and viewers):
        kbps = next(RATES)
        answer = c.ask("budgets", {"source": "noc", "budgets": [{"sites": "all", "kbps": kbps}]})[1]
        budgets.update({one["site"]: kbps for one in answer.get("sites", []) if one["state"] in ("pending", "in_force")})
        if c.ask(f"sites/1/priorities/{kbps}", {"revoked": True}, "PUT")[0] == 200:
            viewers.append(kbps)
    time.sleep(3)
    listed = [one["viewer"] for one in until("c1 answers", lambda: [c.api("sites/1/priorities", at="c1")])[0].get("overrides", [])]
    return (len(budgets) + len(viewers),
            [site for site, kbps in budgets.items()
             if not within(10, lambda: c.api(f"sites/{site}", at="c1")["summary"]["budget_kbps"] == kbps)],
            [viewer for viewer in viewers if viewer not in listed])


def case() -> tuple[bool, str]:
    c = Cluster(network(sites=SITES))
    c.start("c0")
    c.await_controllers()
    c.signal("c0", signal.SIGSTOP)
    shutil.copytree("data/c0", "old")
    c.signal("c0", signal.SIGCONT)
    grow(c)

    c.kill("c0")
    if not CONTROL:
        shutil.rmtree("data/c0")
        shutil.copytree("old", "data/c0")
    c.start("c0")
    until("the founder has started", lambda: exchange(c.address("c0", API), "/healthz")[0] == 200)
    _, sites, viewers = lost(c, 20)
    if sites or viewers:
        return True, f"the others lack the budgets at {sites} and {len(viewers)} revocations, which the founder confirmed"

    for name in "c1", "c2":
        c.signal(name, signal.SIGSTOP)
        time.sleep(0.2)
        c.signal(name, signal.SIGCONT)
        time.sleep(1)
    confirmed, sites, viewers = lost(c, 60)
    need(confirmed > SITES, "the founder never served again")
    return bool(sites or viewers), f"after their pauses, the others lack the budgets at {sites} and {len(viewers)} revocations"


main(case)
