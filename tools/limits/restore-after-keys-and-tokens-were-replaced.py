#!/usr/bin/env python3
"""The first operator's token and the first ticket key are replaced, and the cluster is then restored without a backup.

The revoked token must stay out, and the operator get back in. What the site hands back must count only once the operator
trusts the retired key, and then in full.
"""
import json
import os
import time
from pathlib import Path

from rig.cluster import Cluster, network, save
from rig.script import main, tiercast, until, within


def new_profile(name: str) -> str:
    """Later commands use it. Returns its token."""
    tiercast("access", "grant", name, "--operator", "--profile", f"keys/{name}.json")
    os.environ["TIERCAST_CLUSTER"] = os.path.abspath(f"keys/{name}.json")
    return str(json.loads(Path(f"keys/{name}.json").read_text())["token"])


def case() -> tuple[bool, str]:
    c = Cluster(network()).up()
    tiercast("access", "rotate-ticket-key")
    tiercast("access", "retire-ticket-key", 1)
    tiercast("config", "apply", save(network(channels=3)))
    player = c.player(1).join(3)
    c.api("sites/0/priorities/9", {"revoked": True}, "PUT")
    until("the cut has lowered the viewer", lambda: c.budget(5000) == "in_force" and player.kbps == 4500)
    new_profile("second")
    tiercast("access", "revoke", "operator")
    until("the site has heard of all that", lambda: "in force" in tiercast("priority", 1, "premium", "--site", 0, "--json").replace("_", " "))

    c.wipe("c0")
    tiercast("restore", "--network", save(network()), "--keys", "keys/controller-0", "--data", "data/c0")
    c.start("c0")
    until("the site has told of the revocation", lambda: c.ask("whoami")[0] == 401)
    token = new_profile("third")

    def taken_back() -> tuple[int, int, int]:
        """The channels, the overrides and the budget."""
        return (tiercast("config", "export").count("tiers:"), len(c.ask("sites/0/priorities", token=token)[1].get("overrides", [])),
                c.ask("sites/0", token=token)[1]["summary"].get("budget_kbps", 0))

    refused = within(30, lambda: "trust-retired-keys" in str(c.ask("status", token=token)))
    time.sleep(2)
    untrusted = taken_back()
    tiercast("access", "trust-retired-keys")
    whole = within(60, lambda: taken_back() == (3, 2, 5000))
    parked = [told for told in player.assignments[1:] if told.get("channel") and not told.get("kbps")]
    return (not refused or untrusted[1] > 0 or untrusted[2] == 5000 or not whole or bool(parked) or player.kbps != 4500,
            f"refused: {bool(refused)}; channels, overrides and budget were {untrusted}, and with trust {taken_back()};"
            f" the viewer has {player.kbps} kbit/s")


main(case)
