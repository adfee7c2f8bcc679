#!/usr/bin/env python3
"""After a restore, a site is moved to an agent with another forwarder, as the manual says. Tickets of a key that was made
after the backup must go on working, since nobody retired it. --control rotates the key before the backup."""
import signal
import time

from rig import main, say, until, within


def story(c, control):
    c.create().start()
    c.must("keys", "enrol", "keys", "forwarder", "f2", "--sites", c.sites)
    c.must("keys", "enrol", "keys", "agent", "b", "--sites", c.sites)
    for step in (["access", "rotate-ticket-key"], ["backup", "backup.json"])[::1 if control else -1]:
        c.must(*step)
    viewer = c.watch(1, 1)
    time.sleep(2)
    c.restore()
    until("the sites have reported", lambda: not [a for a in c.get("/v1/status")["alarms"] if not a["advice"]])
    until("the ticket works after the restore", lambda: viewer.tune(2).get("outcome") == "admitted", 20, 1)
    say("keys", c.get("/v1/ticket-keys"))

    c.spawn("f2", "forwarder", "--keys", "keys/f2", "--data", "data/f2", "--listen", "127.0.0.1:7610")
    c.spawn("b", "agent", "--keys", "keys/b", "--forwarder", "127.0.0.1:7610", "--http", "--controller",
            ",".join(c.address(n, 1) for n in range(c.count)), "--listen", c.agent_address("b"), "--role", "take_over")
    viewer.agents.append(c.agent_address("b"))
    until("the sites have moved", lambda: all(c.get(f"/v1/sites/{s}")["agent"] == c.agent_address("b") for s in (0, 1)))
    time.sleep(6)
    c.kill("a", signal.SIGTERM)
    c.kill("f", signal.SIGTERM)
    works = within(35, lambda: viewer.tune(1).get("outcome") == "admitted", 1)
    say(c.must("status"))
    return not works, f"keys {c.get('/v1/ticket-keys')['ids']} are listed as accepted; the viewer is told {viewer.last}"


main(story, controllers=1)
