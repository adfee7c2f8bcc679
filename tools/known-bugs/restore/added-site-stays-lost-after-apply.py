#!/usr/bin/env python3
"""A site that was added after the backup never comes back if the backup's ticket key was retired and a network is applied.

The operator waits until every site that the cluster lists has reported. Site 2 has its own agent, which returns later.
With --control the key is rotated but not retired.
"""
from rig import main, network, say, time


def story(c, control):
    def second_agent():
        c.spawn("b", "agent", "--keys", "keys/b", "--forwarder", "127.0.0.1:7601", "--http", "--controller",
                c.address(0, 1), "--listen", c.agent_address("b"))

    def sites():
        return [int(site.get("id", 0)) for site in c.get("/v1/config")["sites"]]

    c.create().start()
    c.must("backup", "backup.json")
    c.must("access", "rotate-ticket-key")
    if not control:
        c.must("access", "retire-ticket-key", 1)
    c.apply(network(sites="0-2"))
    c.must("keys", "enrol", "keys", "forwarder", "g", "--sites", 2)
    c.must("keys", "enrol", "keys", "agent", "b", "--sites", 2)
    c.spawn("g", "forwarder", "--keys", "keys/g", "--data", "data/g", "--listen", "127.0.0.1:7601")
    second_agent()
    c.await_site(2)
    c.watch(1, 1, site=2, agents=("b",))
    time.sleep(2)
    c.kill("b")
    c.restore()
    c.await_site(0)
    c.await_site(1)
    time.sleep(3)
    say(c.apply(network(uplink=900)).strip())
    second_agent()
    time.sleep(15)
    say(c.log("b").splitlines()[-2:])
    return 2 not in sites(), f"the sites are {sites()}"


main(story, controllers=1)
