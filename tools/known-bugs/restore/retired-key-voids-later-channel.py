#!/usr/bin/env python3
"""After a restore and a `config apply`, a later channel is lost if the backup's ticket key has been retired.

With --control the key is rotated but not retired.
"""
from rig import channel_verdict, main, network, say, site_returns, time


def story(c, control):
    c.create().start()
    c.must("backup", "backup.json")
    c.must("access", "rotate-ticket-key")
    if not control:
        c.must("access", "retire-ticket-key", 1)
    c.apply(network(channels=(1, 2, 3)))
    viewer = c.watch(1, 3)
    time.sleep(2)
    c.kill("a")
    c.restore()
    time.sleep(1)
    c.must("access", "rotate-ticket-key")
    if not control:
        c.must("access", "retire-ticket-key", 1)
    c.apply(network(uplink=900))
    site_returns(c)
    say([line for line in c.log("c0").splitlines() if "Ignoring" in line][:1])
    return channel_verdict(c, viewer)


main(story, controllers=1)
