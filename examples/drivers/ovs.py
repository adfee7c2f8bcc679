#!/usr/bin/env python3
"""A driver for Open vSwitch: ovs.py BRIDGE UPLINK. docs/other-switches.md describes the lines that it reads and writes.

It keeps one OpenFlow rule for each group, drops the lines' own IGMP and multicast, and speaks IGMPv3 on the uplink.
Its rules outlive it. To remove them, run: ovs-ofctl del-flows BRIDGE cookie=0x7c57/-1
"""
import json
import re
import socket
import struct
import subprocess
import sys
from collections.abc import Iterable
from typing import Any

Flow = tuple[str, str | None]  # the group, and its source or None for any

COOKIE = "cookie=0x7c57"
GUARDS = ["priority=40002,ip,nw_proto=2,actions=drop", "priority=40001,ip,nw_dst=224.0.0.0/24,actions=normal",
          "priority=40000,ip,nw_dst=224.0.0.0/4,actions=drop"]
TO_INCLUDE, TO_EXCLUDE, ALLOW, BLOCK = 3, 4, 5, 6
RECORDS_IN_A_REPORT = 100


def flow_of(item: dict[str, Any]) -> Flow:
    return item["group"], item["source"]


def with_checksum(packet: bytes, at: int) -> bytes:
    return packet[:at] + struct.pack("!H", -int.from_bytes(packet, "big") % 0xFFFF) + packet[at + 2:]


class Switch:
    def __init__(self, bridge: str, uplink: str) -> None:
        self.bridge, self.uplink = bridge, uplink
        self.outputs: dict[Flow, set[str]] = {}
        self.numbers: dict[str, str] = {}
        self.wire = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)

    def ofctl(self, command: str, *arguments: str, rules: Iterable[str] = ()) -> str:
        done = subprocess.run(["ovs-ofctl", "-O", "OpenFlow14", "--bundle", "--no-names", command, self.bridge, *arguments],
                              input="\n".join(rules), text=True, capture_output=True)
        if done.returncode != 0:
            raise OSError(done.stderr.strip())
        return done.stdout

    def read_ports(self) -> None:
        self.numbers = {name: number for number, name in re.findall(r"(?m)^ (\d+)\((.+)\):", self.ofctl("dump-ports-desc"))}

    def present(self) -> set[Flow]:
        rules = self.ofctl("dump-flows", f"{COOKIE}/-1,in_port={self.number_of(self.uplink)}")
        return {(group, source or None) for source, group in re.findall(r"(?:nw_src=([\d.]+),)?nw_dst=([\d.]+)", rules)}

    def number_of(self, port: str) -> str:
        if port not in self.numbers:
            raise OSError(f"{self.bridge} has no port {port}")
        return self.numbers[port]

    def check(self) -> None:
        """An error brings a whole order, which mends what is found here."""
        before = self.numbers
        self.read_ports()
        if self.outputs and (any(self.numbers.get(name) != number for name, number in before.items()) or self.present() != set(self.outputs)):
            self.outputs = {}
            raise OSError(f"{self.bridge} has lost ports or rules")

    def rule_for(self, flow: Flow) -> str:
        group, source = flow
        match = f"priority={40004 if source else 40003},udp,in_port={self.number_of(self.uplink)},nw_dst={group}"
        match += f",nw_src={source}" if source else ""
        if flow not in self.outputs:
            return f"delete_strict {match}"
        ports = self.outputs[flow] | self.outputs.get((group, None), set())
        return f"add {COOKIE},{match},actions={','.join(map(self.number_of, ports)) or 'drop'}"

    def report(self, flows: Iterable[Flow], any_source: int, one_source: int) -> None:
        records = [struct.pack("!BxH", one_source if source else any_source, bool(source)) + socket.inet_aton(group)
                   + (socket.inet_aton(source) if source else b"") for group, source in flows]
        for first in range(0, len(records), RECORDS_IN_A_REPORT):
            some = records[first:first + RECORDS_IN_A_REPORT]
            igmp = with_checksum(struct.pack("!B5xH", 0x22, len(some)) + b"".join(some), 2)
            header = struct.pack("!BBH4xBB6x4sI", 0x46, 0xC0, 24 + len(igmp), 1, socket.IPPROTO_IGMP, socket.inet_aton("224.0.0.22"), 0x94040000)
            self.wire.sendto(with_checksum(header, 10) + igmp, (self.uplink, 0x800, 0, 0, bytes.fromhex("01005e000016")))

    def carry_out(self, order: dict[str, Any]) -> None:
        left, joined = set(map(flow_of, order["leave"])), set(map(flow_of, order["join"]))
        groups = {item["group"] for key in ("leave", "add", "remove", "join") for item in order[key]}
        rules = []
        if order["whole"]:
            self.read_ports()
            left, self.outputs = (left | self.present()) - joined, {}
            rules = [f"delete {COOKIE}/-1", *(f"add {COOKIE},{guard}" for guard in GUARDS)]
        elif not groups:
            self.check()
        for flow in left:
            self.outputs.pop(flow, None)
        for flow in joined:
            self.outputs[flow] = set()
        for entry in order["add"]:
            self.outputs[flow_of(entry)].add(entry["port"])
        for entry in order["remove"]:
            self.outputs.get(flow_of(entry), set()).discard(entry["port"])
        rules += [self.rule_for(flow) for flow in [*left, *self.outputs] if flow[0] in groups]
        self.report(left, TO_INCLUDE, BLOCK)
        if rules:
            self.ofctl("add-flows", "-", rules=rules)
        # It hears no queries, so it reports every group each time.
        self.report(self.outputs, TO_EXCLUDE, ALLOW)


def main() -> None:
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    switch = Switch(sys.argv[1], sys.argv[2])
    for line in sys.stdin:
        order = json.loads(line)
        answer = {"id": order["id"]}
        try:
            switch.carry_out(order)
            answer["ok"] = True
        except OSError as failure:
            answer["error"] = str(failure)
        if switch.numbers:
            answer["ports"] = sorted(set(switch.numbers) - {switch.uplink})
        print(json.dumps(answer), flush=True)


if __name__ == "__main__":
    main()
