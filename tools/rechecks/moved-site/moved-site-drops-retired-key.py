#!/usr/bin/env python3
"""A viewer watches on under a retired ticket key, as promised. Its site is then moved to an agent with another forwarder,
as the manual says, and it must still be served. --control keeps the forwarder."""
import signal
import time

from rig import main, until, within


def story(c, control):
    c.create(agents="ab").start()
    c.must("keys", "enrol", "keys", "forwarder", "f2", "--sites", c.sites)
    viewer = c.watch(1, 1)
    c.must("access", "rotate-ticket-key")
    other = c.watch(2, 1)
    c.must("access", "retire-ticket-key", 1)
    time.sleep(3)
    until("it watches on", lambda: viewer.call("report", {"bandwidth_kbps": 20000}).get("status") == 200, 5)

    if not control:
        c.spawn("f2", "forwarder", "--keys", "keys/f2", "--data", "data/f2", "--listen", "127.0.0.1:7610")
    c.spawn("b", "agent", "--keys", "keys/b", "--forwarder", f"127.0.0.1:{7600 if control else 7610}", "--http",
            "--controller", c.address(0, 1), "--listen", c.agent_address("b"), "--role", "take_over")
    for each in (viewer, other):
        each.agents.append(c.agent_address("b"))
    until("the sites have moved", lambda: all(c.get(f"/v1/sites/{s}")["agent"] == c.agent_address("b") for s in (0, 1)))
    time.sleep(6)
    c.kill("a", signal.SIGTERM)
    if not control:
        c.kill("f", signal.SIGTERM)
    until("the other viewer is served", lambda: other.call("report", {"bandwidth_kbps": 20000}).get("status") == 200, 20)
    works = within(15, lambda: viewer.call("report", {"bandwidth_kbps": 20000}).get("status") == 200, 1)
    return not works, f"its reports are answered {viewer.last}"


main(story, controllers=1)
