#!/usr/bin/env python3
"""A page whose session expired while its device slept learns of that when it wakes. It takes five minutes.

Chromium is stopped with the browser example open. A neighbour keeps calling, since silence counts only while the agent
hears someone. With --control there is no neighbour, and the page must still have its channel.
"""
import signal
import sys
import time

sys.dont_write_bytecode = True
from rig import Browser, call, examples, main, need, until

SLEEP_S = 280


def check(cluster, control):
    cluster.start()
    agent, (sleeper, neighbour) = cluster.agents["a"], cluster.tickets([1, 2])
    page = Browser(cluster, examples(cluster.launcher) / "browser/index.html")
    page.watch(agent, sleeper, 1)
    need(until(lambda: page.screen().startswith("Channel"), 20), "the page was given no channel")
    time.sleep(3)
    cluster.signal("chromium", signal.SIGSTOP)
    wake = time.monotonic() + SLEEP_S
    while time.monotonic() < wake:
        if not control:
            call(agent, "assignment", neighbour)
        time.sleep(2)
    expired = cluster.place(1) is None
    cluster.signal("chromium", signal.SIGCONT)
    time.sleep(20)
    shown, held = page.screen(), cluster.place(1) is not None
    wrong = expired == control or shown.startswith("Channel") != held
    return wrong, f"the session {'expired' if expired else 'lasted'}; the page now shows '{shown}', with{'' if held else 'out'} a group"


main(check)
