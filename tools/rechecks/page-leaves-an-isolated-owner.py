#!/usr/bin/env python3
"""A page moves to the standby when its agent, which it can still reach, is cut off from the forwarder and the controllers.

It must then be measured, have six changes of channel admitted, and not go to and fro. With --control the agent is killed.
"""
import os
import time
from pathlib import Path

from rig.browser import Browser
from rig.cluster import SITES, Cluster, network, port
from rig.script import CONTROL, LAUNCHER, main, need, sh, spawn, until, within

OWNER, STANDBY = "10.9.0.2", "10.9.0.1"


def second_host() -> str:
    """Makes a network namespace for the owner, and returns what runs a command there."""
    pid = spawn("host", "unshare", "--net", "sleep", 900).pid
    until("it has a namespace", lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"))
    there = f"nsenter --target {pid} --net"
    sh(f"""ip link add host0 up type veth peer name eth0 netns {pid}; ip addr add {STANDBY}/24 dev host0
        {there} sh -ec 'ip link set lo up; ip link set eth0 up; ip addr add {OWNER}/24 dev eth0'""")
    return there


def isolate(there: str) -> None:
    rules = ["add table ip alone"]
    for hook, end in ("output", "dport"), ("input", "sport"):
        rules += [f"add chain ip alone {hook} {{ type filter hook {hook} priority 0; }}",
                  f"add rule ip alone {hook} meta l4proto {{tcp, udp}} th {end} {{{port('c0', SITES)}, {port('f0')}}} drop"]
    sh(f"{there} nft '{'; '.join(rules)}'")


def connections() -> int:
    """How many TCP connections this network namespace has opened."""
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    return int(values[names.index("ActiveOpens")])


def case() -> tuple[bool, str]:
    there = second_host()
    cluster = Cluster(network(8), agents=2, host=STANDBY)
    cluster.hosts["a0"], cluster.launchers["a0"] = OWNER, [*there.split(), LAUNCHER]
    cluster.up()
    # One ticket for all, since the page starts afresh when it is given another.
    ticket, page = cluster.ticket(1), Browser()
    page.watch(cluster.address("a0"), ticket, 1)
    until("the page has its channel", lambda: page.screen().startswith("Channel 1 at 7800"), 40)
    time.sleep(4)
    need(cluster.owns_site("a0"), "the standby took over too early")
    cluster.kill("a0") if CONTROL else isolate(there)
    until("the standby takes over", lambda: cluster.owns_site("a1"), 20)
    time.sleep(5)
    opened = -connections()
    time.sleep(10)
    opened += connections()
    link, changed = cluster.place(1)["link"], 0
    for channel in range(2, 8):
        page.watch(cluster.address("a0"), ticket, channel)
        changed += bool(within(4, lambda: page.screen().startswith(f"Channel {channel} at")))
    wrong = opened > 100 or changed < 6 or not link.startswith("up to")
    return wrong, f"{opened} connections in 10 s, a link of '{link}', and {changed} of 6 changes of channel"


main(case)
