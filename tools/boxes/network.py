"""A site in a network namespace of its own: a head-end, an upstream switch, a bridge with lines, and Tiercast's nodes."""
import json
import os
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, NamedTuple

LAUNCHER = os.environ.get("TIERCAST", str(Path(__file__).resolve().parents[2] / "cli/target/tiercast/bin/tiercast"))
HEAD_END = "192.0.2.1"
SWITCH = "type bridge mcast_igmp_version 3 mcast_hash_max 65536 mcast_query_response_interval 10"


def enter_own_network() -> None:
    """Starts this program again in new namespaces, so that all that it starts ends with it."""
    if os.getpid() != 1:
        os.environ["PATH"] += ":/usr/sbin:/sbin"
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child",
                              sys.executable, "-u", *sys.argv])


def await_that(what: str, test: Callable[[], object], seconds: float = 60, every_s: float = 0.05) -> None:
    deadline = time.monotonic() + seconds
    while not test():
        if time.monotonic() > deadline:
            raise SystemExit(f"FAILED: after {seconds} s it is still not true that {what}")
        time.sleep(every_s)


def ip(commands: Sequence[str], enter: str = "") -> None:
    subprocess.run([*enter.split(), "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def set_kernel(setting: str, value: int) -> None:
    file = Path("/proc/sys/net", setting)
    if file.exists():
        file.write_text(str(value))


def host_of(line: int) -> str:
    return f"10.1.{line // 250}.{line % 250 + 1}"


def tier_group(channel: int, rung: int) -> str:
    return f"232.{rung + 1}.{channel // 250}.{channel % 250}"


def box_group(channel: int) -> str:
    return f"239.9.{channel // 250}.{channel % 250}"


def box_port(channel: int) -> int:
    """GStreamer binds to every address, and so would get the other lines' groups on a port that they shared."""
    return 6000 + 2 * channel


def overhear(line: int, group: str, port: int) -> socket.socket:
    """Gets what a box on this line has joined, and joins nothing itself."""
    ear = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    ear.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    ear.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    ear.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, f"tv{line}".encode())
    ear.bind((group, port))
    ear.settimeout(60)
    return ear


def join(line: int, group: str, port: int) -> socket.socket:
    """A box. The kernel answers queries for it."""
    box = overhear(line, group, port)
    box.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, socket.inet_aton(group) + socket.inet_aton(host_of(line)))
    return box


class Home(NamedTuple):
    """A network stack at the far end of a cable. `enter` goes before a command that is to run there."""
    cable: str
    gateway: str
    enter: str

    def shape(self, kbps: int) -> None:
        subprocess.run(f"tc qdisc replace dev {self.cable} root tbf rate {kbps}kbit burst 4kb latency 100ms".split(), check=True)


def new_stack() -> tuple[int, str]:
    """The process that holds a new network namespace, and what goes before a command that is to run there."""
    holder = subprocess.Popen(["unshare", "--net", "sleep", "3600"]).pid
    await_that("the home has a network", lambda: os.readlink(f"/proc/{holder}/ns/net") != os.readlink("/proc/self/ns/net"))
    return holder, f"nsenter --net=/proc/{holder}/ns/net "


def home(number: int) -> Home:
    holder, enter = new_stack()
    made = Home(f"home{number}", f"10.2.{number}.1", enter)
    ip([f"link add {made.cable} up type veth peer name wan netns {holder}", f"addr add {made.gateway}/24 dev {made.cable}"])
    for command in (f"addr add 10.2.{number}.2/24 dev wan", "link set wan up"):
        subprocess.run(f"{made.enter} ip {command}".split(), check=True)
    return made


class Site:
    """Line N is the port lineN, with tvN at its far end. The line `plain` hangs on the upstream switch itself."""

    def __init__(self, folder: Path, lines: int) -> None:
        self.folder, self.lines, self.plain = folder, lines, lines + 1
        self.forwarder_flags = "--bridge br0 --uplink up0 --leave-ms 0"
        self.relay_flags = "--channels channels.csv"
        self.agent_flags = ""
        self.links: list[dict[str, Any]] = []  # below the uplink, as in the network's file
        self.ports_flag = "--ports ports.csv"  # without it, that file is uploaded
        self.wrappers: dict[str, list[str]] = {}  # by node: a command that runs it
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}
        for setting, value in {"ipv4/conf/all/accept_local": 1, "ipv4/conf/all/rp_filter": 0,
                               "ipv4/conf/default/rp_filter": 0, "ipv6/conf/default/disable_ipv6": 1,
                               "bridge/bridge-nf-call-iptables": 0}.items():
            set_kernel(setting, value)
        commands = ["link set lo up", f"link add core {SWITCH}", "link set core up type bridge mcast_querier 1",
                    f"link add br0 up {SWITCH}", "link add feed-in master core up type veth peer name feed",
                    f"addr add {HEAD_END} dev feed", "link set feed up gso_max_segs 1",
                    "link add down0 master core up type veth peer name up0", "link set up0 master br0 up"]
        for line in range(1, self.plain + 1):
            commands += [f"link add line{line} master {'core' if line == self.plain else 'br0'} up type veth peer name tv{line}",
                         f"addr add {host_of(line)} dev tv{line}", f"link set tv{line} up"]
        ip(commands + [f"link set {port} type bridge_slave mcast_flood off fastleave on" for port in ("down0", f"line{self.plain}")])

    def write_ports(self, priority: Callable[[int], str] = lambda line: "standard", mbps: float = 50, screens: int = 1) -> None:
        rows = [f"{line + screen * self.lines},line{line},tv,{priority(line)},{mbps}\n"
                for screen in range(screens) for line in range(1, self.lines + 1)]
        (self.folder / "ports.csv").write_text("viewer,port,igmp_device,priority,line_mbps\n" + "".join(rows))

    def start(self, channels: int, tiers_kbps: Sequence[int], relays: int = 2, scheme: str = "udp://") -> None:
        numbers = range(1, channels + 1)
        catalog = [{"number": channel, "name": f"ch{channel}", "tiers": [
            {"kbps": kbps, "height": 360 * (rung + 1), "fps": 25, "codec": "h264",
             "address": f"{HEAD_END}@{tier_group(channel, rung)}:5004"} for rung, kbps in enumerate(tiers_kbps)]} for channel in numbers]
        site: dict[str, Any] = {"site": 0, "uplink_mbps": 10000, **({"links": self.links} if self.links else {})}
        (self.folder / "network.yaml").write_text(json.dumps({"sites": [site], "channels": catalog}, indent=1))
        (self.folder / "channels.csv").write_text(
            "number,address\n" + "".join(f"{channel},{scheme}{box_group(channel)}:{box_port(channel)}\n" for channel in numbers))
        self.run("keys create keys --controller 127.0.0.1:7100")
        for role in ("forwarder", "agent", "relay"):
            self.run(f"keys enrol keys {role} {role} --sites 0")
        self.run("init --keys keys/controller-0 --data controller --network network.yaml")
        self.start_controller()
        self.start_agent()
        self.start_forwarder()
        if not self.ports_flag:
            await_that("the ports table is stored", lambda: self.run("ports ports.csv", check=False).returncode == 0)
        for number in range(relays):
            self.start_relay(f"relay-{number}")
            await_that("the first relay serves", lambda: "Serves the boxes and phones" in self.log_of("relay-0"))
        await_that("the site admits viewers", lambda: self.run("watch --viewer 1 --for 0", check=False).returncode == 0)

    def start_controller(self) -> None:
        self.spawn("controller", "controller --keys keys/controller-0 --data controller")

    def start_agent(self) -> None:
        self.spawn("agent", f"agent --keys keys/agent --controller 127.0.0.1:7101 --forwarder 127.0.0.1:7600 {self.agent_flags}")

    def start_forwarder(self) -> None:
        self.spawn("forwarder", f"forwarder --keys keys/forwarder --data forwarder {self.ports_flag} {self.forwarder_flags}")

    def start_relay(self, name: str) -> None:
        self.spawn(name, f"relay --keys keys/relay --bridge br0 --uplink up0 {self.relay_flags}")
        await_that(f"{name} is ready", lambda: "relay ready" in self.log_of(name))

    def start_standby(self) -> None:
        """For a story that begins with one relay, since a standby would take over whenever a busy machine starves the first."""
        self.start_relay("relay-1")
        time.sleep(3)  # until it has cached the tiers

    def spawn(self, name: str, command: str) -> None:
        with (self.folder / f"{name}.log").open("wb") as log:
            self.nodes[name] = subprocess.Popen([*self.wrappers.get(name, []), LAUNCHER, *command.split()],
                                                cwd=self.folder, stdout=log, stderr=log)

    def log_of(self, name: str) -> str:
        return (self.folder / f"{name}.log").read_text()

    def memory_of(self, name: str) -> str:
        return next(row for row in Path(f"/proc/{self.nodes[name].pid}/smaps_rollup").read_text().splitlines() if row.startswith("Pss:"))

    def run(self, command: str, check: bool = True) -> "subprocess.CompletedProcess[str]":
        done = subprocess.run([LAUNCHER, *command.split()], cwd=self.folder, capture_output=True, text=True,
                              env={**os.environ, "TIERCAST_CLUSTER": "keys/cluster.json"})
        if check and done.returncode != 0:
            raise SystemExit(f"FAILED: tiercast {command}: {done.stdout}{done.stderr}")
        return done

    def ask_patiently(self, command: str) -> Any:
        """A call may time out on a busy machine."""
        calls: list[subprocess.CompletedProcess[str]] = []

        def succeeds() -> bool:
            calls.append(self.run(command + " --json", check=False))
            return calls[-1].returncode == 0

        await_that(f"`{command}` is answered", succeeds)
        return json.loads(calls[-1].stdout)

    def ask(self, command: str) -> Any:
        return json.loads(self.run(command + " --json", check=False).stdout)
