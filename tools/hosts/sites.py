"""What the tests of installation do at a site's machine, and see there."""
import json
import subprocess
import threading
import time
from typing import Any

from hosts import Host, await_that

NET_ADMIN, NET_RAW, SYS_NICE = 1 << 12, 1 << 13, 1 << 23

# The head-end sends every tier of examples/network.
WIRING = """
    sysctl -qw net.ipv4.conf.all.accept_local=1 net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0
    ip link add br0 up type bridge mcast_igmp_version 3 mcast_hash_max 65536
    for cable in up0:feed:1 line1:tv:11 line2:box:12; do
      IFS=: read -r port far number <<<$cable
      ip link add $port master br0 up type veth peer name $far
      ip address add 192.0.2.$number dev $far
      ip link set $far up
    done
    tiers=$(printf '[f=mpegts]udp://239.20.%s:5004?localaddr=192.0.2.1&pkt_size=1316|' {1,2,3}.{1,2,3})
    ffmpeg -nostdin -re -t 900 -f lavfi -i testsrc2=160x90:r=25 -c:v libx264 -preset ultrafast -tune zerolatency -g 25 \\
      -b:v 200k -threads 1 -map 0 -f tee "${tiers%|}" >/dev/null 2>&1 &
"""

# A socket of the host's own stack would also get what the head-end sends.
SNIFFER = """
import socket, struct, sys
line = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
line.bind((sys.argv[1], 0x800))
member = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
for group in sys.argv[2:]:
    member.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, socket.inet_aton(group) + struct.pack("4xi", socket.if_nametoindex(sys.argv[1])))
while True:
    if line.recv(2000)[28:29] == b"G":
        print(flush=True)
"""


def expect(what: str, found: object, wanted: object) -> None:
    if found != wanted:
        raise SystemExit(f"FAILED: {what}: found {found}, and wanted {wanted}")
    print(f"ok: {what}")


class Screen:
    """Notes when video reaches the far end of a line. A box also joins a group."""

    def __init__(self, host: Host, cable: str, *groups: str) -> None:
        self.arrivals: list[float] = []
        self._sniffer = subprocess.Popen([*host.enter, "/usr/bin/python3", "-c", SNIFFER, cable, *groups], stdout=subprocess.PIPE)
        threading.Thread(target=self._follow, daemon=True).start()

    def await_video(self) -> None:
        before = len(self.arrivals)
        await_that("video reaches the line", lambda: len(self.arrivals) > before + 10)

    def longest_gap_s(self) -> float:
        return max(later - earlier for earlier, later in zip(self.arrivals, self.arrivals[1:]))

    def _follow(self) -> None:
        for _ in self._sniffer.stdout or []:
            self.arrivals.append(time.monotonic())


class Machine:
    """A host that runs `tiercast up` with this folder."""

    def __init__(self, host: Host, folder: str = "/var/lib/tiercast") -> None:
        self.host = host
        self.run_folder = host.path(folder + "/run")

    def processes(self) -> dict[str, int]:
        """Those that are ready, by name. The supervisor is `site`."""
        found = {}
        for name in ("site", "forwarder", "agent", "relay-a", "relay-b", "monitor"):
            try:
                found[name] = int((self.run_folder / name).read_text())
            except (FileNotFoundError, ValueError):
                pass
        return {name: pid for name, pid in found.items() if self.host.path(f"/proc/{pid}").exists()}

    def renewed_by(self, script: str) -> list[str]:
        """Runs the script, waits until the site is ready with other processes, and names those."""
        before = self.processes()
        self.host.run(script)
        await_that(f"{self.host.name} is ready again", lambda: "site" in (now := self.processes()) and now != before and len(now) >= len(before))
        return [name for name, pid in self.processes().items() if before.get(name) != pid]

    def field(self, pid: int, file: str, name: str) -> str:
        return next(row.split()[1] for row in self.host.path(f"/proc/{pid}/{file}").read_text().splitlines() if row.startswith(name + ":"))

    def expect_rights(self, user: str, rights: dict[str, int]) -> None:
        processes, uid = self.processes(), self.host.run(f"id -u {user}").strip()
        expect(f"each process on {self.host.name} has only its own rights",
               {name: (self.field(pid, "status", "Uid"), int(self.field(pid, "status", "CapPrm"), 16), self.field(pid, "status", "NoNewPrivs"))
                for name, pid in processes.items()},
               {name: (uid, mask, "1") for name, mask in rights.items()})

    def memory_mib(self) -> dict[str, int]:
        return {name: int(self.field(pid, "smaps_rollup", "Pss")) // 1024 for name, pid in self.processes().items()}


def ask(operator: Host, command: str) -> Any:
    return json.loads(operator.attempt(f"tiercast {command} --cluster keys/cluster.json --json 2>/dev/null").stdout)
