"""A head-end, a site and its lines, in namespaces that end with this program.

head (encoder, web server) -- core -- down0 ==uplink== up0 -- br0 (the site) -- lineN -- tvN (a viewer)
"""

import os
import subprocess
import sys
from pathlib import Path

HEAD_END = "10.7.0.1"
SITE = "10.7.0.2"
UPLINK = "down0"

# What a frame takes of a cable beyond the bytes that the kernel counts. Tiers' rates include it.
UNSEEN_BYTES = 24


def enter_own_namespaces() -> None:
    """Starts this program again where it can reach no other host, and where its end is that of all its children."""
    if os.getpid() != 1:
        user = [] if os.getuid() == 0 else ["--map-root-user"]
        own = ["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvp("unshare", ["unshare", *user, *own, sys.executable, *sys.argv])
    os.environ["PATH"] += ":/usr/sbin:/sbin"


def shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


def inside(host: str) -> list[str]:
    return ["ip", "netns", "exec", host]


def build(viewers: int) -> None:
    """Both bridges snoop IGMP with fast leave, so a group takes a link only while someone beyond it watches."""
    shell(f"""
        mount -t tmpfs none /run
        ip link set lo up
        ip link add core type bridge mcast_igmp_version 3 mcast_query_response_interval 10
        ip link add br0 up type bridge mcast_igmp_version 3 mcast_hash_max 65536 mcast_query_response_interval 10
        ip addr add {SITE}/24 dev br0
        ip link add {UPLINK} master core up type veth peer name up0
        ip link set up0 master br0 up
        bridge link set dev {UPLINK} mcast_flood off fastleave on
        ip link set core arp off up type bridge mcast_querier 1
    """)
    _add_host("head", HEAD_END, "feed", "core")
    for viewer in range(viewers):
        _add_host(f"tv{viewer}", f"10.7.0.{10 + viewer}", f"line{viewer}", "br0")


def _add_host(host: str, address: str, port: str, bridge: str) -> None:
    shell(f"""
        ip netns add {host}
        ip link add {port} master {bridge} up type veth peer name eth0 netns {host}
        bridge link set dev {port} mcast_flood off fastleave on
        ip -n {host} addr add {address}/24 dev eth0
        ip -n {host} link set eth0 up gso_max_segs 1
        ip -n {host} link set lo up
    """)


def shape(port: str, kbps: int, queue_bytes: int, bucket_bytes: int = 3000) -> None:
    bucket = f"rate {kbps}kbit burst {bucket_bytes} limit {queue_bytes} overhead {UNSEEN_BYTES}"
    shell(f"tc qdisc replace dev {port} root handle 1: tbf {bucket}")


def police(host: str, kbps: int) -> None:
    """Drops what exceeds a rate, with no queue. The bucket of nftables holds a second's worth."""
    rules = f"""flush ruleset; table netdev line {{ chain in {{ type filter hook ingress device eth0 priority 0;
        limit rate over {kbps * 125} bytes/second drop; }}; }}"""
    subprocess.run([*inside(host), "nft", rules], check=True)


def coalesce(viewer: int, every_us: int) -> None:
    """Makes a viewer's kernel take packets from its interface only this often."""
    shell(f"""
        ethtool -K line{viewer} tso off >/dev/null
        ip netns exec tv{viewer} sh -ec 'ethtool -K eth0 gro on; cd /sys/class/net/eth0
            echo {every_us * 1000} >gro_flush_timeout; echo 1000 >napi_defer_hard_irqs'
    """)


def uplink_bytes() -> int:
    """What has crossed the uplink towards the site."""
    row = next(row.split() for row in Path("/proc/net/dev").read_text().splitlines() if row.split()[0] == "up0:")
    return int(row[1]) + UNSEEN_BYTES * int(row[2])
