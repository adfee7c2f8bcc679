"""Bridges, a head-end that feeds them, and a recorder of what arrives."""
import collections
import heapq
import os
import socket
import struct
import time
from collections.abc import Iterable, Iterator
from contextlib import suppress
from typing import NamedTuple

from rig.cluster import Cluster, network
from rig.script import fork, sh

ENCODER, TV = "192.0.2.1", "192.0.2.9"
SO_RCVBUFFORCE, SO_TIMESTAMPNS, SOL_PACKET, PACKET_IGNORE_OUTGOING = 33, 35, 263, 23

Datagram = tuple[float, str, bytes]  # its seconds from the start, its group and its payload


class Arrival(NamedTuple):
    at: float
    group: str
    size: int


def bridged(lines: int = 1, channels: int = 1, upper_kbps: int = 1100, leave_ms: int | None = None,
            ladder: dict[int, float] | None = None) -> Cluster:
    """The network of docs/multicast.md, and a cluster for it. Viewer N is on the port lineN, whose far end is tvN."""
    sh(f"""sysctl -qw net.ipv4.conf.all.accept_local=1 net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0
        ip link add core type bridge mcast_igmp_version 3 mcast_query_response_interval 10
        ip link set core up type bridge mcast_querier 1
        ip link add feed-in master core up type veth peer name feed
        ip link add down0 master core up type veth peer name up0
        bridge link set dev down0 mcast_flood off fastleave on
        ip addr add {ENCODER} dev feed; ip link set feed up
        ip link add br0 up type bridge mcast_igmp_version 3 mcast_hash_max 65536
        ip link set up0 master br0 up
        echo viewer,port >ports.csv
        for n in $(seq {lines}); do
          ip link add line$n master br0 up type veth peer name tv$n; ip link set tv$n up; echo $n,line$n >>ports.csv
        done
        ip addr add {TV} dev tv1""")
    cluster = Cluster(network(channels, ladder or two_tiers(upper_kbps)))
    stated = [] if leave_ms is None else ["--leave-ms", str(leave_ms)]
    cluster.flags["f0"] = ["--bridge", "br0", "--uplink", "up0", "--ports", os.path.abspath("ports.csv"), *stated]
    return cluster


def two_tiers(upper_kbps: int = 1100) -> dict[int, float]:
    return {500: 3.8, upper_kbps: 4.3}


def play(*streams: Iterable[Datagram]) -> None:
    """Sends them once, from now."""
    def work() -> None:
        out, began = socket.socket(type=socket.SOCK_DGRAM), time.monotonic()
        out.bind((ENCODER, 0))
        out.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton(ENCODER))
        out.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_LOOP, 0)
        for due, to, data in heapq.merge(*streams, key=lambda datagram: datagram[0]):
            if (wait_s := began + due - time.monotonic()) > 0.001:
                time.sleep(wait_s)
            with suppress(OSError):  # a lost datagram
                out.sendto(data, (to, 5004))
    fork(work)


def padding(to: str, kbps: int, key_every_s: float = 1, seconds: float = 120) -> Iterator[Datagram]:
    """A stream at 95% of the rate, with key frames but no pictures."""
    filler = b"\x47\x1f\xff\x10" + bytes(184)
    key = b"\x47\x41\x00\x30\x01\x40\0\0\1\xe0\0\0\x80\0\0\0\0\0\1\x09\x10\0\0\1\x67\1\2\3\0\0\1\x65\x88".ljust(188, b"\1")
    each = max(1, int(kbps * 950 * key_every_s / (1358 * 8)))
    for n in range(int(each * seconds / key_every_s)):
        yield n * key_every_s / each, to, (filler if n % each else key) + filler * 6


class Recorder:
    """Notes every IPv4 multicast datagram that arrives at up0 or at the far end of a line."""

    def __init__(self) -> None:
        tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3))
        tap.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
        tap.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        tap.setsockopt(SOL_PACKET, PACKET_IGNORE_OUTGOING, 1)

        def work() -> None:
            with open("packets.txt", "w", buffering=1) as log:
                while True:
                    data, extra, _, (where, protocol, *_) = tap.recvmsg(28, 64)
                    if where.startswith(("up0", "tv")) and protocol == 0x800 and data[9] == 17 and data[16] >> 4 == 14:
                        seconds, nanos = struct.unpack("qq", extra[0][2])
                        log.write(f"{seconds + nanos / 1e9:.4f} {where} {socket.inet_ntoa(data[16:20])} {(data[2] << 8 | data[3]) + 14}\n")
        fork(work)
        time.sleep(0.2)

    def read(self, interface: str) -> list[Arrival]:
        seen = collections.defaultdict(list)
        with open("packets.txt") as log:
            for at, where, to, size in (line.split() for line in log if line.endswith("\n")):
                seen[where].append(Arrival(float(at), to, int(size)))
        return seen[interface]

    def longest_gap_s(self, interface: str, start: float, end: float) -> float:
        times = [start, *(packet.at for packet in self.read(interface) if start < packet.at < end), end]
        return max(later - earlier for earlier, later in zip(times, times[1:]))

    def kbps(self, interface: str, start: float, end: float) -> int:
        return round(sum(packet.size for packet in self.read(interface) if start <= packet.at < end) / 125 / (end - start))
