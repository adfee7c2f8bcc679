#!/usr/bin/env python3
"""Two of three controllers are gone for good. The third is restored --without them, and started with its usual flags.

It waits for ever for the two that the operator has declared gone. With --control, it is started without --peer.
"""
from rig import main, network, say, within


def story(c, control):
    c.create(network(), agents=())
    for n in range(3):
        c.controller(n)
    c.await_ready()
    c.must("backup", "backup.json")
    for n in range(3):
        c.kill(f"c{n}")
    c.wipe("c0")
    say(c.must("restore", "backup.json", "--keys", "keys/controller-0", "--data", "data/c0", "--without", 1, "--without", 2))
    c.count = 1 if control else 3
    c.controller(0)
    if within(25, lambda: c.api("/readyz")[0] == 200):
        return False, "the restored controller serves"
    say(c.log("c0")[-600:], c.run("status").stdout)
    return True, "the restored controller serves nothing after 25 s"


main(story)
