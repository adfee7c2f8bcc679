#!/usr/bin/env python3
"""A controller that was restored --without the others serves from an old disk, though --peer names the live cluster.

It is restored alone, and the cluster grows back to three at the old addresses, as the manual allows. It then starts on
a copy of its disk from when it was alone, cut off for a while. With --control the newcomers have other addresses.
"""
import shutil
from rig import main, say, time, until, within


def story(c, control):
    c.track().create()
    for n in range(3):
        c.controller(n)
    c.await_ready()
    c.must("backup", "backup.json")
    for n in range(3):
        c.kill(f"c{n}")
        c.wipe(f"c{n}")
    c.must("restore", "backup.json", "--keys", "keys/controller-0", "--data", "data/c0", "--without", 1, "--without", 2)
    c.controller(0)
    c.await_ready([0])
    time.sleep(2)
    c.kill("c0")
    shutil.copytree(c.folder / "data/c0", c.folder / "old")
    c.controller(0)
    c.await_ready([0])
    places = (3, 4) if control else (1, 2)
    for n in places:
        before = set((c.folder / "keys").glob("controller-*"))
        said = c.must("cluster", "add", c.address(n))
        say(said.strip())
        made = set((c.folder / "keys").glob("controller-*")) - before
        keys = made.pop() if made else f"keys/controller-{n}"
        c.ports[f"c{n}"] = [7100 + 10 * n, 7101 + 10 * n]
        c.spawn(f"c{n}", "controller", "--keys", keys, "--data", f"data/c{n}", "--peer", c.address(0))
    c.await_ready(places)
    until("the cluster has grown", lambda: c.get("/v1/safe-to-restart/controller/0")["safe"], 60)
    time.sleep(3)
    c.kill("c0")
    c.wipe("c0")
    shutil.copytree(c.folder / "old", c.folder / "data/c0")
    c.cut("c0", [f"c{n}" for n in places])
    c.spawn("c0", "controller", "--keys", "keys/controller-0", "--data", "data/c0",
            "--peer", ",".join(c.address(n) for n in places))
    if not within(20, lambda: c.api("/readyz")[0] == 200):
        return False, "it waits for its peers"
    answer = c.api("/v1/sites/0/priorities/7", {"revoked": True}, method="PUT")
    c.heal()
    time.sleep(8)
    rows = c.get("/v1/sites/0/priorities", places[0])["overrides"]
    say(c.log("c0").splitlines()[-1])
    return answer[0] == 200 and not rows, f"it answered {answer} to a revocation, and the cluster's overrides are {rows}"


main(story)
