#!/usr/bin/env python3
"""After a restore and a `config apply`, a later channel is lost if the agent is up before its forwarder.

With --control the forwarder is up first.
"""
from rig import add_channel_after_backup, channel_verdict, main, network, time


def story(c, control):
    viewer = add_channel_after_backup(c)
    c.kill("a")
    c.kill("f")
    c.restore()
    time.sleep(1)
    c.apply(network(uplink=900))
    for start in (c.forwarder, c.agent) if control else (c.agent, c.forwarder):
        start()
        time.sleep(6)
    c.await_site(0)
    time.sleep(9)
    return channel_verdict(c, viewer)


main(story, controllers=1)
