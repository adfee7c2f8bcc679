#!/usr/bin/env python3
"""A recovery loses the ladder that a cut-off site runs on, and the operator gives the site up to apply another.

The site then returns on a shrunken link. Its table must fit that link, under the new ladder, with both agents alive.
"""
import shutil, sys, time
sys.dont_write_bytecode = True
from rig import Rig, SetUpFailed, channel, main


def network(top_kbps):
    tiers = [(2000, 3.0), (3000, 3.4), (4500, 3.8), (top_kbps, 4.3)]
    return {"sites": [{"site": 0, "uplink_mbps": 100}], "channels": [channel(n, *tiers) for n in (1, 2, 3)]}


def play(launcher, control):
    with Rig(launcher, network(7800), controllers=3, agents=2, proxies=True) as rig:
        def step(what, test, limit_s=90):
            if not rig.wait(test, limit_s, 0.5):
                raise SetUpFailed(f"waited in vain for {what}")

        viewers = [rig.watching(0, n) for n in (1, 2, 3)]
        rig.kill("c2")
        step("the first apply", lambda: not rig.apply(network(7600), check=False).returncode)
        step("its ladder", lambda: rig.load(0) == 3 * 7600)
        ways = rig.ways(rig.agents, rig.controllers)
        rig.block(ways)
        for name in ("c0", "c1"):
            rig.kill(name)
            shutil.rmtree(rig.folder / "data" / name)
        for name in rig.controllers:
            rig.start(name)
        step("the loss to show", lambda: rig.call("GET", "/v1/status", controller=2)[1].get("lost_copies"))
        step("the recovery", lambda: not rig.cli("cluster", "recover", "--accept-loss", "--wait", "30s", check=False).returncode)
        step("the cluster to serve", lambda: rig.call("GET", "/v1/status")[1].get("serving"))

        if not rig.apply(network(7500), check=False).returncode:
            return True, "the network was changed though the site had not reported"
        step("the second apply", lambda: not rig.apply(network(7500), "--give-up-unreported", check=False).returncode)
        rig.capacity[0] = 10_000
        time.sleep(1)
        rig.block(ways, False)
        fitted = rig.wait(lambda: rig.load(0) <= 10_000, 20)
        time.sleep(2)
        stopped = [name for name in rig.agents if rig.nodes[name].poll() is not None]
        tops = {tier["kbps"] for each in rig.api("GET", "/v1/config")["channels"] for tier in each["tiers"][-1:]}
        rates = [viewer.kbps for viewer in viewers]
        return bool(stopped or not fitted or tops != {7500} or 0 in rates), (
            f"the viewers have {rates} kbit/s on a link of 10000, the top tiers are {tops}, and these agents stopped: {stopped}")


main(play)
