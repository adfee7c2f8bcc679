#!/usr/bin/env python3
"""A viewer that the agent has just heard loses its session about 30 s later, since the next agent goes on from a count of its earlier silence.

Three viewers are silent for about 235 s. Each then says Hello and Confirm, and is welcomed: the first before any fault, the second while
the site is cut off, the third once the forwarder is dead. The only agent is then killed, and both start again on the kept disk.
With --control, the agent is not killed. It takes five minutes.
"""
from wit import *

NETWORK = {"sites": [{"site": "0-1", "uplink_mbps": 100}], "channels": [channel(1, (400, 2.1), (5000, 4.2))]}


def play(launcher, control):
    with Wit(launcher, NETWORK, proxies=True) as rig:
        rig.watching(0, 1)  # it keeps talking, so that the others' silence counts
        viewers, spoke = {name: rig.watching(0, 1) for name in ("before", "cut off", "forwarder down")}, {}
        for v in viewers.values():
            v.asleep = True
        time.sleep(230)

        def speak(name):
            v = viewers[name]
            v.asleep = False
            v.greet(again=True)
            if not rig.wait(lambda: not v.nonce, 3):
                raise SetUpFailed("no Welcome")
            time.sleep(2)
            v.asleep, spoke[name] = True, now()

        speak("before")
        rig.block(ways := rig.ways(rig.agents, rig.controllers))
        time.sleep(2)
        speak("cut off")
        rig.kill("f0")
        speak("forwarder down")
        control or rig.kill("a0")
        rig.block(ways, False)
        rig.restart_all("f0", *["a0"] * (not control))
        gone, end = {}, now() + 55
        while now() < end:
            time.sleep(0.2)
            for name, v in viewers.items():
                if rig.tables[0] and v.id not in rig.tables[0]:
                    gone.setdefault(name, round(now() - spoke[name]))
        return bool(gone), f"sessions that ended, and how many seconds after they were last heard: {gone}"


main(play)
