#!/usr/bin/env python3
"""A page moves to the standby when its agent, which it can still reach, is cut off from the forwarder and the controllers.

It must then be measured, have six changes of channel admitted, and not go to and fro. With --control the agent is killed.
"""
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from rig import Browser, Home, connections, examples, ip, main, need, until

OWNER, STANDBY = "10.9.0.2", "10.9.0.1"
NODE_PORTS = "{17101, 17160}"


def isolate(host):
    rules = ["add table ip alone"]
    for hook, end in ("output", "dport"), ("input", "sport"):
        rules += [f"add chain ip alone {hook} {{ type filter hook {hook} priority 0; }}",
                  f"add rule ip alone {hook} meta l4proto {{tcp, udp}} th {end} {NODE_PORTS} drop"]
    need(subprocess.run([*host.prefix, "nft", "-f", "-"], input="\n".join(rules), text=True).returncode == 0, "nft failed")


def check(cluster, control):
    host = Home(cluster)
    ip(f"addr add {STANDBY}/24 dev home0")
    host.ip(f"addr add {OWNER}/24 dev eth0")
    cluster.prefixes["a"] = host.prefix
    cluster.flags = dict.fromkeys("ab", ["--plain-http"])
    cluster.start()
    # One ticket for all, since the page starts afresh when it is given another.
    ticket, page = cluster.ticket(1), Browser(cluster, examples(cluster.launcher) / "browser/index.html")
    page.watch(cluster.agents["a"], ticket, 1)
    need(until(lambda: page.screen().startswith("Channel 1 at 7800"), 40), "the page was given no channel")
    time.sleep(4)
    need(cluster.owner() == "a", "the standby took over too early")
    cluster.kill("a") if control else isolate(host)
    need(until(lambda: cluster.ready("b"), 20), "the standby did not take over")
    time.sleep(5)
    opened = -connections()
    time.sleep(10)
    opened += connections()
    link, changed = cluster.place(1)["link"], 0
    for channel in range(2, 8):
        page.watch(cluster.agents["a"], ticket, channel)
        changed += bool(until(lambda: page.screen().startswith(f"Channel {channel} at"), 4))
    wrong = opened > 100 or changed < 6 or not link.startswith("up to")
    return wrong, f"{opened} connections in 10 s, a link of '{link}', and {changed} of 6 changes of channel"


main(check, host=STANDBY, agents={"a": f"{OWNER}:17150", "b": f"{STANDBY}:17151"})
