#!/usr/bin/env python3
"""After a restore an operator applies a file, reads the warning, and runs the printed undo before any site reports.
The sites' later uplink and ladder are lost all the same. With --control neither command is run."""
import re
from rig import LADDER, main, network, say, site_returns, time


def story(c, control):
    c.create().start()
    c.must("backup", "backup.json")
    c.apply(network(uplink=5, ladder=LADDER[:3]))
    viewer = c.watch(1, 1)
    time.sleep(2)
    c.kill("a")
    c.restore()
    time.sleep(1)
    if not control:
        said = c.apply(network(channels=(1, 2, 4)))
        say(said)
        say(c.must(*re.search(r"To undo it: tiercast (.*)", said)[1].split()))
    site_returns(c)
    config = c.get("/v1/config")
    uplink, tiers = int(config["sites"][0]["uplink_kbps"]), len(config["channels"][0]["tiers"])
    return (uplink, tiers) != (5000, 3), f"uplink {uplink} kbit/s, {tiers} tiers; {viewer}"


main(story, controllers=1)
