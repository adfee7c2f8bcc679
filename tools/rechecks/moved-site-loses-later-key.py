#!/usr/bin/env python3
"""After a restore, a site is moved to an agent with another forwarder, as the manual says. Tickets of a key that was made
after the backup must go on working, since nobody retired it. --control rotates the key before the backup."""
import time

from rig.cluster import Cluster, network
from rig.script import CONTROL, main, tiercast, until, within


def case() -> tuple[bool, str]:
    c = Cluster(network()).up()
    for step in (["access", "rotate-ticket-key"], ["backup", "backup.json"])[::1 if CONTROL else -1]:
        tiercast(*step)
    viewer = c.player(1).join(1)
    time.sleep(2)
    c.restore("backup.json")
    until("the site has reported", lambda: all(alarm["advice"] for alarm in c.api("status")["alarms"]))
    until("the ticket works after the restore", lambda: viewer.tune(2) == "admitted", 20, 1)

    viewer.agents.append(c.address("a1"))
    c.move_site("a1", "f1")
    works = within(35, lambda: viewer.tune(1) == "admitted", 1)
    return not works, f"keys {c.api('ticket-keys')['ids']} are listed as accepted; the viewer is told {viewer.last_answer}"


main(case)
