#!/usr/bin/env python3
"""A network that is applied after a restore is overwritten by a returning site's older entry.

The uplink is 100 Mbit/s at the backup, and 5 later. After the restore, while the agent is away, the operator applies a
network with 100 Mbit/s and a new channel. With --control, that network has 101 Mbit/s.
"""
import re
from rig import main, network, say, signal, time


def story(c, control):
    c.create(network(uplink=100)).start()
    c.must("backup", "backup.json")
    c.apply(network(uplink=5))
    time.sleep(2)
    c.nodes["a"].send_signal(signal.SIGSTOP)
    c.restore()
    wanted = 101 if control else 100
    say(c.apply(network((1, 2, 3), uplink=wanted)))
    c.nodes["a"].send_signal(signal.SIGCONT)
    c.await_site(0)
    time.sleep(6)
    say(c.run("config", "history").stdout)
    uplinks = re.findall(r"'uplink_kbps': '?(\d+)", str(c.get("/v1/config")))
    if set(uplinks) != {str(wanted * 1000)}:
        return True, f"the last network applied has uplinks of {wanted} Mbit/s, yet they are {uplinks} kbit/s"
    return False, "the network is as it was last applied"


main(story, controllers=1)
