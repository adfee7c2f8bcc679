#!/usr/bin/env python3
"""A standby that has missed some seconds refills a forwarder, and a link reading that the controllers have stored is lost; a withdrawn one returns.

It needs its own network namespace, for a veth with a shaper, which the real `tiercast monitor` reads.
Each site has a stopped monitor's reading, of 18 and 5 Mbit/s. The standby loses its link to the forwarder. Site 0's monitor reads 5 Mbit/s and dies; site 1's reading is withdrawn.
The API shows both. The machine with the owner and the forwarder is then lost; the standby's link returns, and the forwarder starts on an empty disk.
--old: on a disk from before the partition. --kept: on its own disk. --owner-lives: only the forwarder fails.
--no-standby: the standby is killed too, and starts anew. With --control, the standby keeps its link.
"""
from wit import *

NETWORK = {"sites": [{"site": "0-1", "uplink_mbps": 100}], "channels": [channel(n, (400, 2.1), (1000, 3.0), (5000, 4.2)) for n in (1, 2, 3)]}
flag = sys.argv.__contains__


def play(launcher, control):
    for command in ("ip link add w0 type veth peer name w1", "ip link set w0 up", "ip link set w1 up", "tc qdisc add dev w0 root tbf rate 20mbit burst 32k latency 50ms"):
        subprocess.run(command.split(), check=True)
    with Wit(launcher, NETWORK, agents=2, proxies=True) as rig:
        viewers = [rig.watching(site, n) for site in (0, 1) for n in (1, 2, 3)]
        shown = lambda: [rig.api("GET", f"/v1/sites/{site}")["summary"]["budget_kbps"] for site in (0, 1)]
        monitor = lambda site: ["monitor", "--keys", f"keys/m{site}", "--forwarder", f"127.0.0.1:{rig.port + 40}"]

        def read_and_die(site, share=0.25):
            rig.commands["m"] = [*monitor(site), "--interface", "w0/out", "--tv-share", str(share)]
            rig.start("m")
            if not rig.wait(lambda: rig.budgets[site] <= 20_000 * share, 30):
                raise SetUpFailed((rig.folder / "m.log").read_text()[-300:])
            time.sleep(1)
            rig.kill("m")

        for site in (0, 1):
            rig.cli("keys", "enrol", "keys", "monitor", f"m{site}", "--sites", site)
        read_and_die(1), read_and_die(0, 0.9)
        rig.copy_disk("f0")
        time.sleep(2)
        if any(rig.owner(v) != "a0" for v in viewers):
            raise SetUpFailed("a0 is not the owner")
        rig.block(ways := [] if control else rig.ways(["a1"], ["f0"]))
        time.sleep(11)  # so that the link is given up, and nothing on it arrives late
        read_and_die(0)
        rig.cli(*monitor(1), "--withdraw")
        time.sleep(2)
        before = shown()
        if not before[0] < 6000 or before[1] != 100_000:
            raise SetUpFailed(f"the budgets are {before}")
        dead = ["f0"] + ["a0"] * (not flag("--owner-lives")) + ["a1"] * flag("--no-standby")
        for name in reversed(dead):
            rig.kill(name)
        rig.put_disk("f0", "old" if flag("--old") else "kept" if flag("--kept") else "empty")
        rig.block(ways, False)
        rig.restart_all(*(name for name in dead if name != "a0"))
        rig.wait(rig.served, 30, 0.3)
        time.sleep(16)
        after = shown()
        return after != before, f"the sites' budgets were {before}, and are {after}; they carry {[rig.load(0), rig.load(1)]}"


main(play)
