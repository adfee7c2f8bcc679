#!/usr/bin/env python3
"""An override that is answered `not_watching` or `in_force` does not count for a request that a fault holds up.

The agent's link to its forwarder is down for a second, and four viewers ask. Just after that the operator revokes one that is joining, stops another,
makes a third (critical) basic, and revokes a fourth (basic) that is changing channel. All four calls say that the site has the
override. The link then returns. With --control, the requests are made after the overrides instead.
"""
import contextlib
from wit import *

NETWORK = {"sites": [{"site": "0-1", "uplink_mbps": 100}], "channels": [channel(n, (400, 2.1), (1000, 3.0), (5000, 4.2)) for n in (1, 2, 3)]}


class Path_:
    """A TCP proxy between the agent and the forwarder. While it is down, it closes every connection."""

    def __init__(self, port, far):
        self.up, self.links, self.server, self.far = True, [], socket.create_server(("127.0.0.1", port)), far
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near = self.server.accept()[0]
            try:
                if not self.up:
                    raise OSError
                far = socket.create_connection(("127.0.0.1", self.far))
            except OSError:
                near.close()
                continue
            self.links += [near, far]
            for ends in ((near, far), (far, near)):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pump, args=ends, daemon=True).start()

    def pump(self, a, b):
        with contextlib.suppress(OSError):
            while data := a.recv(65536):
                b.sendall(data)

    def drop(self):
        self.up = False
        for link in self.links:
            with contextlib.suppress(OSError):
                link.shutdown(socket.SHUT_RDWR)


class Routed(Wit):
    def _routes(self, name, targets):
        return {f"127.0.0.1:{self.port + 40}": f"127.0.0.1:{self.port + 99}"} if name == "a0" else {}


def play(launcher, control):
    path = Path_(17199, 17140)
    with Routed(launcher, NETWORK) as rig:
        rig.budget(1, 5500)
        rig.api("PUT", "/v1/sites/0/priorities/7", {"priority": "basic"})  # so that the calls below are quick
        premium, changer = rig.watching(1, 1, "premium"), rig.watching(0, 1, "basic")
        revoked, stopped, demoted = rig.viewer(0), rig.viewer(0), rig.viewer(1, "critical")
        time.sleep(3)
        ask = lambda: {v: v.ask(2) for v in (revoked, stopped, demoted, changer)}
        path.drop()
        time.sleep(0.05)
        keys = {} if control else ask()
        time.sleep(0.05)
        states = [rig.api("PUT", f"/v1/sites/{v.site}/priorities/{v.id}", body)["state"] for v, body in
                  ((revoked, {"revoked": True}), (stopped, {"stopped": True}), (demoted, {"priority": "basic"}), (changer, {"revoked": True}))]
        answered = now()
        print("the operator hears", states)
        time.sleep(0.2)
        path.up = True
        time.sleep(3)
        keys = keys or ask()
        time.sleep(8)
        for name, v in dict(revoked=revoked, stopped=stopped, demoted=demoted, changer=changer, premium=premium).items():
            print(name, "answer", v.answers.get(keys.get(v)), "moves", [(round(m[0] - answered, 2), *m[1:]) for m in v.moves], "delivered", rig.tables[v.site].get(v.id))
        wrong = [text for text, state, bad in zip(
            ("the revoked viewer joined and watches on", "the stopped viewer was admitted", "a premium viewer was lowered for the basic one", "the revoked viewer changed channel"),
            states, (revoked.channel == 2, stopped.answers[keys[stopped]][0] == ADMITTED, any(m[2] < 5000 for m in premium.moves), changer.channel == 2)) if bad and state != "pending"]
        return bool(wrong), "; ".join(wrong) or "every confirmed override held"


main(play)
