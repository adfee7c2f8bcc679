#!/usr/bin/env python3
"""A page whose session expired while its device slept learns of that when it wakes. It takes five minutes.

Chromium is stopped with the browser example open. A neighbour keeps calling, since silence counts only while the agent
hears someone. With --control there is no neighbour, and the page must still have its channel.
"""
import signal
import time

from rig.browser import Browser
from rig.cluster import Cluster, network
from rig.players import call
from rig.script import CONTROL, main, send, until

SLEEP_S = 280


def case() -> tuple[bool, str]:
    cluster = Cluster(network()).up()
    agent, neighbour, page = cluster.address("a0"), cluster.ticket(2), Browser()
    page.watch(agent, cluster.ticket(1), 1)
    until("the page has its channel", lambda: page.screen().startswith("Channel"), 20)
    time.sleep(3)
    send(page.process, signal.SIGSTOP)
    wake = time.monotonic() + SLEEP_S
    while time.monotonic() < wake:
        if not CONTROL:
            call(agent, "assignment", neighbour)
        time.sleep(2)
    expired = cluster.place(1) is None
    send(page.process, signal.SIGCONT)
    time.sleep(20)
    shown, held = page.screen(), cluster.place(1) is not None
    wrong = expired == CONTROL or shown.startswith("Channel") != held
    return wrong, f"the session {'expired' if expired else 'lasted'}; the page now shows '{shown}', with{'' if held else 'out'} a group"


main(case)
