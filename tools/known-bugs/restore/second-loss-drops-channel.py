#!/usr/bin/env python3
"""A later channel is lost if a network is applied after a restore, and a second restore comes before the site reports.

With --control there is no second restore.
"""
from rig import add_channel_after_backup, channel_verdict, main, network, site_returns, time


def story(c, control):
    viewer = add_channel_after_backup(c)
    c.kill("a")
    c.restore()
    time.sleep(1)
    c.apply(network(uplink=900))
    c.must("backup", "second.json")
    if not control:
        c.restore("second.json")
    site_returns(c)
    return channel_verdict(c, viewer)


main(story, controllers=1)
