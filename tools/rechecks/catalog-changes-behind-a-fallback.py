#!/usr/bin/env python3
"""A site follows a catalog that changed while it was cut off with stored, undelivered requests and a cut of its own.

A join and a change of channel are stored, but their receipts are lost. The link then shrinks and fails. Meanwhile the operator
gives a tier a new address, and removes the newcomer's device. Once the site is back, both requests must be settled, every viewer
must have the present address, and another must be admitted. With --control, nobody makes a request.
"""
import time
from typing import Any

from rig.cluster import Cluster, network, save
from rig.deliveries import Deliveries
from rig.players import WebPlayer
from rig.script import CONTROL, background, main, tiercast, until, within

NEW_ADDRESS = "239.30.1.1:5004"


def case() -> tuple[bool, str]:
    devices = [{"name": name, "screen_lines": 1080, "distance_heights": 3} for name in ("tv", "box")]
    settings: dict[str, Any] = network(4) | {"devices": devices}
    c = Cluster(settings, proxied=True).up()
    forwarder = Deliveries()
    forwarder.link_reads(40_000)
    zapper, bystander = c.player(1, "basic").join(1), c.player(2, "basic").join(1)
    others = [c.player(n + 1, "critical").join(n) for n in (2, 3)]
    newcomer, latecomer = c.player(5), c.player(6)
    newcomer.device, zapper.link_kbps, bystander.link_kbps = "box", 2600, 2600
    until("two viewers are on the lowest tier", lambda: zapper.kbps == bystander.kbps == 2000)
    asking, settled = [] if CONTROL else [zapper, newcomer], {}

    def ask(player: WebPlayer) -> None:
        settled[player.id] = player.tune(4)

    c.block(["c0"], ["a0"])
    for player in asking:
        background(ask, player)
    time.sleep(0.12)
    c.block(["a0"], ["c0"])
    forwarder.link_reads(13_400)
    until("the site falls back", lambda: forwarder.load_kbps() <= 13_400, 2)
    until("a request is stored", lambda: CONTROL or c.api("sites/0/ledger").get("unconfirmed"), 2)
    settings["channels"][0]["tiers"][0]["address"] = NEW_ADDRESS
    tiercast("config", "apply", save(settings | {"devices": devices[:1]}), "--allow-parking")
    c.budget(30_000)
    c.heal(["c0"], ["a0"])
    c.heal(["a0"], ["c0"])

    answered = within(20, lambda: len(settled) == len(asking) and set(settled.values()) <= {"admitted", "refused"})
    time.sleep(5)
    admitted = latecomer.tune(1) == "admitted"
    addresses = {(channel["number"], tier["kbps"]): tier["address"] for channel in settings["channels"] for tier in channel["tiers"]}
    held = [player.assignments[-1] for player in (zapper, bystander, newcomer, latecomer, *others) if player.kbps]
    stale = [place for place in held if place["group"] != addresses[place["channel"], place["kbps"]]]
    moved = bystander.assignments[-1].get("group") == NEW_ADDRESS
    return not (answered and admitted and moved) or bool(stale), f"{settled=}, {admitted=}, {moved=}, {stale=}"


main(case)
