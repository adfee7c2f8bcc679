#!/usr/bin/env python3
"""A driver for Open vSwitch: ovs.py BRIDGE UPLINK [VLAN]. docs/other-switches.md describes the lines that it reads and writes.

It keeps one OpenFlow rule for each group, and drops the lines' own IGMP and multicast in television's VLAN. The forwarder
speaks IGMP on the uplink. The rules outlive both. To remove them, run: ovs-ofctl del-flows BRIDGE cookie=0x7c57/-1
"""
import json
import subprocess
import sys
from collections import Counter
from collections.abc import Iterable
from typing import Any, NamedTuple

Flow = tuple[str, str | None]  # the group, and its source or None for any

COOKIE = "cookie=0x7c57"
UNTAGGED = "vlan_tci=0/0xfff"
# A packet that is none of television's business is marked, and then meets the operator's own rules.
UNMARKED = "reg15=0/0x80000000"
PASS = "set_field:0x80000000/0x80000000->reg15,resubmit(,0)"


class Port(NamedTuple):
    """VLAN 0 is the untagged frames of a trunk."""
    interfaces: dict[str, int]  # with their OpenFlow numbers
    internal: bool
    mode: str
    native: int
    trunks: set[int]  # empty for all

    def carries(self, vlan: int) -> bool:
        if self.mode in ("access", "dot1q-tunnel"):
            return vlan == self.native and self.mode == "access"
        return not self.trunks or vlan in self.trunks or (self.mode != "trunk" and vlan == self.native)

    def tag_of(self, vlan: int) -> int:
        return 0 if vlan == self.native and self.mode != "native-tagged" else vlan

    def named_vlans(self) -> set[int]:
        if self.mode == "trunk":
            return self.trunks or {0}
        return {self.native} | (set() if self.mode == "access" else self.trunks)

    def output(self) -> str:
        numbers = ",".join(map(str, self.interfaces.values()))
        return numbers if len(self.interfaces) == 1 else f"bundle(eth_src,0,active_backup,ofport,members:{numbers})"


def run(*command: str, lines: Iterable[str] = ()) -> str:
    done = subprocess.run(command, input="\n".join(lines), text=True, capture_output=True)
    if done.returncode != 0:
        raise OSError(done.stderr.strip())
    return done.stdout


def members(cell: Any) -> list[Any]:
    """The database writes a set of one as that one."""
    return list(cell[1]) if isinstance(cell, list) and cell[0] == "set" else [cell]


def read_ports(bridge: str) -> dict[str, Port]:
    tables = run("ovs-vsctl", "--format=json", "--", "--columns=ports", "list", "bridge", bridge,
                 "--", "--columns=_uuid,name,interfaces,vlan_mode,tag,trunks", "list", "port",
                 "--", "--columns=_uuid,name,ofport,type", "list", "interface")
    bridges, ports, interfaces = (json.loads(table)["data"] for table in tables.splitlines())
    own = {key for _, key in members(bridges[0][0])}
    working = {key: (name, number, kind) for (_, key), name, number, kind in interfaces if isinstance(number, int) and number > 0}
    found = {}
    for (_, key), name, cables, modes, tags, trunks in ports:
        present = [working[cable] for _, cable in members(cables) if cable in working]
        mode = next(iter(members(modes)), "access" if members(tags) else "trunk")
        if key in own and present:
            found[name] = Port({cable: number for cable, number, _ in present}, present[0][2] == "internal", mode,
                               0 if mode == "trunk" else next(iter(members(tags)), 0), set(members(trunks)))
    return found


class Switch:
    def __init__(self, bridge: str, uplink: str, stated_vlan: int | None) -> None:
        self.bridge, self.uplink, self.stated_vlan = bridge, uplink, stated_vlan
        self.vlan: int | None = None
        self.ports: dict[str, Port] = {}
        self.lines: dict[str, Port] = {}
        self.outputs: dict[Flow, set[str]] = {}
        self.rules: dict[str, str] = {}  # each match's actions; empty until the first whole order
        self.facts: dict[str, Any] = {}

    def ofctl(self, command: str, argument: str, rules: Iterable[str] = ()) -> str:
        return run("ovs-ofctl", "-O", "OpenFlow13,OpenFlow14,OpenFlow15", "--bundle", "--no-names", command, self.bridge, argument, lines=rules)

    def survey(self) -> None:
        ports = read_ports(self.bridge)
        if ports == self.ports:
            return
        if self.uplink not in ports:
            raise OSError(f"{self.bridge} has no port {self.uplink}")
        uplink, others = ports[self.uplink], {name: port for name, port in ports.items() if name != self.uplink}
        if len(uplink.interfaces) > 1:
            raise OSError(f"the uplink {self.uplink} must be one interface, so make it a bond of Linux and not of Open vSwitch")
        vlan = self.stated_vlan if self.stated_vlan is not None else self.find_vlan(uplink, others.values())
        if not uplink.carries(vlan):
            raise OSError(f"the uplink {self.uplink} does not carry VLAN {vlan}, or only in a tunnel")
        self.ports, self.vlan = ports, vlan
        self.lines = {name: port for name, port in others.items() if port.carries(vlan)}
        if foreign := sorted(name for name, port in others.items() if not port.carries(vlan) and not port.internal):
            print(f"Television is on VLAN {vlan} of {self.bridge}, so these ports get none: {' '.join(foreign)}", file=sys.stderr)
        self.facts = {"ports": sorted(self.lines), "uplink": {"interface": next(iter(uplink.interfaces)), "vlan": uplink.tag_of(vlan)}}

    def find_vlan(self, uplink: Port, others: Iterable[Port]) -> int:
        votes = Counter(vlan for port in others if not port.internal for vlan in port.named_vlans() if uplink.carries(vlan))
        if self.vlan is not None and self.vlan in votes:
            return self.vlan
        votes = votes or Counter(uplink.named_vlans())
        vlan, count = votes.most_common(1)[0]
        if 2 * count <= votes.total():
            raise OSError(f"television may be on any of the VLANs {sorted(votes)}, so give the driver that as its third argument")
        return vlan

    def guards(self, vlan: int) -> dict[str, str]:
        """A new port is guarded from its first packet, until it is known to belong to another VLAN."""
        rules = {}
        for frames in {UNTAGGED, f"dl_vlan={vlan}" if vlan else UNTAGGED}:
            rules[f"priority=40002,{UNMARKED},{frames},ip,nw_proto=2"] = "drop"
            rules[f"priority=40001,{UNMARKED},{frames},ip,nw_dst=224.0.0.0/24"] = PASS
            rules[f"priority=40000,{UNMARKED},{frames},ip,nw_dst=224.0.0.0/4"] = "drop"
        for port in self.ports.values():
            if port.native != vlan or not port.carries(vlan):
                for number in port.interfaces.values():
                    rules[f"priority=40005,{UNMARKED},in_port={number},{UNTAGGED + ',' if port.carries(vlan) else ''}ip,nw_dst=224.0.0.0/4"] = PASS
        return rules

    def rule_for(self, flow: Flow, vlan: int) -> tuple[str, str]:
        (group, source), uplink = flow, self.ports[self.uplink]
        tag = uplink.tag_of(vlan)
        match = f"priority={40004 if source else 40003},in_port={uplink.output()},{f'dl_vlan={tag}' if tag else UNTAGGED},udp,nw_dst={group}"
        ports = [self.lines[name] for name in sorted(self.outputs[flow] | self.outputs.get((group, None), set())) if name in self.lines]
        actions = [port.output() for port in ports if port.tag_of(vlan) == tag]
        if retagged := [port.output() for port in ports if port.tag_of(vlan) != tag]:
            actions += ["pop_vlan" if tag else f"set_field:{0x1000 | vlan}/0x1fff->vlan_tci", *retagged]
        return match + (f",nw_src={source}" if source else ""), ",".join(actions) or "drop"

    def write_rules(self, anew: bool) -> None:
        """All in one bundle, so that no packet meets half of them."""
        assert self.vlan is not None
        had = {} if anew else self.rules
        rules = self.guards(self.vlan) | dict(self.rule_for(flow, self.vlan) for flow in self.outputs)
        changes = [f"delete {COOKIE}/-1"] if anew else [f"delete_strict {match}" for match in had if match not in rules]
        changes += [f"add {COOKIE},{match},actions={actions}" for match, actions in rules.items() if had.get(match) != actions]
        if changes:
            self.ofctl("add-flows", "-", changes)
        self.rules = rules

    def carry_out(self, order: dict[str, Any]) -> None:
        idle = not (order["whole"] or order["add"] or order["remove"] or order["join"])
        if idle or order["whole"] or not self.ports:
            self.survey()
        if order["whole"]:
            self.outputs = {}
        for item in order["leave"]:
            self.outputs.pop(flow_of(item), None)
        for item in order["join"]:
            self.outputs.setdefault(flow_of(item), set())
        for entry in order["add"]:
            if entry["port"] not in self.lines:
                raise OSError(f"{self.bridge} has no port {entry['port']} in VLAN {self.vlan}")
            self.outputs[flow_of(entry)].add(entry["port"])
        for entry in order["remove"]:
            self.outputs.get(flow_of(entry), set()).discard(entry["port"])
        has_lost_rules = idle and f"flow_count={len(self.rules)}" not in self.ofctl("dump-aggregate", f"{COOKIE}/-1").split()
        if order["whole"] or self.rules:
            self.write_rules(order["whole"] or has_lost_rules)


def flow_of(item: dict[str, Any]) -> Flow:
    return item["group"], item["source"]


def main() -> None:
    vlans = sys.argv[3:]
    if len(sys.argv) not in (3, 4) or not all(vlan.isdecimal() and int(vlan) < 4095 for vlan in vlans):
        sys.exit(__doc__)
    switch = Switch(sys.argv[1], sys.argv[2], int(vlans[0]) if vlans else None)
    for line in sys.stdin:
        order = json.loads(line)
        answer = {"id": order["id"]}
        try:
            switch.carry_out(order)
            answer["ok"] = True
        except OSError as failure:
            answer["error"] = str(failure)
        print(json.dumps(answer | switch.facts), flush=True)


if __name__ == "__main__":
    main()
