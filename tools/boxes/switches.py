#!/usr/bin/env python3
"""Forwarders that steer no Linux bridge, with real multicast. It fails if one does not do as it should, and judges no times.

  observe   boxes play on through a trial's cut and parking, and the trial reports both
  ovs       Open vSwitch is steered through a cut, while its driver hangs, refuses and dies; it needs /dev/net/tun
  vlans     its VLANs, bonds and rules keep their effect, and a cut waits for an upstream switch without fast leave
  speed     milliseconds for which Open vSwitch's driver holds up a channel change and a cut
"""
import argparse
import csv
import json
import os
import signal
import socket
import struct
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median

from measure import join_group
from network import HEAD_END, Site, await_that, enter_own_network, ip, tier_group
from players import box_player
from video import broadcast, encode

TIERS_KBPS = (500, 1500)
LOW, HIGH = 0, 1
SOL_PACKET, PACKET_AUXDATA = 263, 8
DRIVER = Path(__file__).resolve().parents[2] / "examples/drivers/ovs.py"


def open_site(folder: Path, flags: str, lines: int = 3) -> Site:
    site = Site(folder, lines)
    site.write_ports()
    site.forwarder_flags = flags
    return site


def go_on_air(site: Site) -> None:
    with ThreadPoolExecutor() as pool:
        clips = [pool.submit(encode, site.folder / f"{rung}.ts", rung, kbps, "160x90", 120) for rung, kbps in enumerate(TIERS_KBPS)]
        site.start(3, TIERS_KBPS, relays=0)
    broadcast([(each.result(), kbps) for each, kbps in zip(clips, TIERS_KBPS)], 3)


def groups_at(interface: str) -> set[str]:
    return {group for group, _ in tagged_groups_at(interface)}


def tagged_groups_at(interface: str) -> set[tuple[str, int]]:
    """Those that reach it in the next half second, whether or not anybody there has joined them, each with its VLAN or 0."""
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as wire:
        wire.bind((interface, 3))
        wire.setsockopt(SOL_PACKET, PACKET_AUXDATA, 1)
        wire.settimeout(0.5)
        seen, until_s = set(), time.monotonic() + 0.5
        try:
            while time.monotonic() < until_s:
                packet, notes, _, _ = wire.recvmsg(20, 64)
                if packet[12:16] == socket.inet_aton(HEAD_END):
                    seen.add((socket.inet_ntoa(packet[16:20]), struct.unpack("16xH2x", notes[0][2])[0] & 0xFFF))
        except TimeoutError:
            pass
        return seen


def alarms(site: Site) -> str:
    return "\n".join(f"{each['name']}: {each['detail']}" for each in site.ask("status")["alarms"])


def observe(folder: Path) -> None:
    site = open_site(folder, "--observe --bridge br0 --uplink up0")
    ip([f"link set line{line} type bridge_slave mcast_flood off fastleave on" for line in (1, 2, 3)])

    def kernel() -> bytes:
        return subprocess.check_output("nft list ruleset; bridge -d link; bridge mdb | grep permanent || true", shell=True)

    def await_row(**wanted: float) -> None:
        def last_row_fits() -> bool:
            file = folder / "forwarder/observed-0.csv"
            rows = list(csv.DictReader(file.read_text().splitlines())) if file.exists() else []
            return bool(rows) and all(float(rows[-1][key]) == value for key, value in wanted.items())
        await_that(f"the report has a row with {wanted}", last_row_fits)

    def await_why(text: str) -> None:
        await_that(f"why says {text}", lambda: text in site.run("why 1 --site 0", check=False).stdout)

    before = kernel()
    go_on_air(site)
    player = box_player("ffmpeg", 1, tier_group(1, HIGH), 5004, folder)
    with join_group(2, tier_group(2, HIGH)), join_group(2, tier_group(3, HIGH)), join_group(3, "239.77.0.1"):
        await_why("on ch1 at 1,500 kbit/s")
        await_that("the box plays", lambda: player.shows(HIGH))
        since_s = time.monotonic()
        site.run("budget 0 0.1")
        await_why("parked")
        site.run("budget 0 2.1")
        await_row(today_kbps=3000, tiercast_kbps=2000, same_tier=1, lower_tier=1, no_row=1, unknown_group=1)
    assert all(each.rung == HIGH for each in player.shown if each.at_s > since_s)
    assert kernel() == before
    print("The bridge is as it was, and the box lost %d pictures, with a longest still of %.2f s." % player.harm(since_s))
    print(alarms(site), (folder / "forwarder/observed-0.csv").read_text(), sep="\n")


def start_ovs(folder: Path, ports: list[str]) -> None:
    """With its own datapath, which needs no module in the kernel."""
    os.environ.update({f"OVS_{kind}DIR": str(folder) for kind in ("RUN", "DB", "LOG", "SYSCONF")})
    ip([f"link set {port} nomaster" for port in ports])
    for command in ("ovsdb-tool create", f"ovsdb-server --remote=punix:{folder}/db.sock --pidfile --detach -vconsole:off",
                    "ovs-vsctl --no-wait init", "ovs-vswitchd --pidfile --detach --log-file -vconsole:off",
                    "ovs-vsctl add-br ovs0 -- set bridge ovs0 datapath_type=netdev" + "".join(f" -- add-port ovs0 {port}" for port in ports)):
        subprocess.run(command.split(), check=True, stdout=subprocess.DEVNULL)


def ovs(folder: Path) -> None:
    site = open_site(folder, f"--driver {DRIVER} --driver-arg ovs{{site}} --driver-arg up0")
    (folder / "ports.csv").write_text("viewer,port\n1,line1\n2,line2\n4,line4\n")
    start_ovs(folder, ["up0", "line1", "line2", "line3"])
    go_on_air(site)

    def await_tier(rung: int, after: str) -> None:
        wanted = [{tier_group(1, rung)}, {tier_group(2, rung)}, set(), {tier_group(1, rung), tier_group(2, rung)}]
        await_that(f"each line has only its group {after}", lambda: list(map(groups_at, ("tv1", "tv2", "tv3", "up0"))) == wanted)
        print(f"Each line has only its group of {TIERS_KBPS[rung]} kbit/s {after}.")

    def driver() -> int:
        tasks = Path(f"/proc/{site.nodes['forwarder'].pid}/task")
        return int("".join(children.read_text() for children in tasks.glob("*/children")))

    def is_pending() -> bool:
        return "pending" in site.run("budget 0 1.1 --json", check=False).stdout

    for viewer in (1, 2):
        site.spawn(f"viewer-{viewer}", f"watch --cluster keys/cluster.json --viewer {viewer} --channel {viewer} --bandwidth-kbps 20000")
    with join_group(3, tier_group(3, HIGH)):
        await_tier(HIGH, "at the start")
    assert site.run("watch --viewer 4 --for 0", check=False).returncode != 0
    await_that("the viewer whose port the switch lacks is named", lambda: "no_port" in alarms(site))
    print(alarms(site))

    subprocess.run("ovs-vsctl set bridge ovs0 protocols=OpenFlow10".split(), check=True)
    assert is_pending()
    await_that("an alarm quotes the driver", lambda: "failed to connect" in alarms(site))
    site.nodes["forwarder"].kill()
    site.start_forwarder()
    await_that("the next forwarder's driver refuses too", lambda: "has failed" in site.log_of("forwarder"))
    assert is_pending() and groups_at("tv1") == {tier_group(1, HIGH)} and tier_group(1, LOW) not in site.log_of("viewer-1")
    print("While the driver refuses, the cut is pending and nobody is told of it, even after a restart.")
    subprocess.run("ovs-vsctl clear bridge ovs0 protocols".split(), check=True)
    await_that("the cut is in force", lambda: not is_pending())
    assert groups_at("tv1") == {tier_group(1, LOW)}
    await_tier(LOW, "after the cut")
    await_that("the viewer is told", lambda: tier_group(1, LOW) in site.log_of("viewer-1"))

    os.kill(driver(), signal.SIGSTOP)
    site.run("budget 0 100", check=False)
    await_tier(HIGH, "after the driver has hung")
    os.kill(driver(), signal.SIGKILL)
    is_pending()
    await_tier(LOW, "after the driver has died")
    subprocess.run("ovs-ofctl del-flows ovs0".split(), check=True)
    await_tier(LOW, "after the switch has lost its rules")
    print(site.log_of("forwarder"))


def vlans(folder: Path) -> None:
    """Television is on VLAN 40, and cameras on VLAN 10. A second bridge tags for the head-end, since a kernel may lack VLANs."""
    site = open_site(folder, f"--driver {DRIVER} --driver-arg ovs0 --driver-arg trunk", 6)
    (folder / "ports.csv").write_text("viewer,port\n1,line1\n2,line2\n3,pair\n4,line3\n")
    ip(["link add trunk up type veth peer name far", "link set far up", "link set down0 type bridge_slave fastleave off",
        *(f"link set {port} nomaster" for port in ("up0", "line4", "line5"))])
    start_ovs(folder, ["trunk", "line1", "line2", "line3", "line6"])
    subprocess.run("""ovs-vsctl add-br head -- set bridge head datapath_type=netdev -- add-port head up0 tag=40 -- add-port head far
        -- add-bond ovs0 pair line4 line5 tag=40 -- set port trunk trunks=10,40 -- set port line1 tag=40 -- set port line2 trunks=40
        -- set port line3 tag=10 -- set port line6 tag=10""".split(), check=True)
    subprocess.run("ovs-ofctl add-flow ovs0 priority=5,ip,nw_dst=239.7.7.2,actions=drop".split(), check=True)
    go_on_air(site)
    for viewer in (1, 2, 3):
        site.spawn(f"viewer-{viewer}", f"watch --cluster keys/cluster.json --viewer {viewer} --channel 1 --bandwidth-kbps 20000")

    def await_tier(rung: int) -> None:
        group = tier_group(1, rung)
        await_that("each line has its group with its own tag", lambda: (
            [tagged_groups_at(line) for line in ("tv1", "tv2", "tv3")] == [{(group, 0)}, {(group, 40)}, set()]
            and groups_at("tv4") | groups_at("tv5") == {group}))

    await_tier(HIGH)
    assert site.run("watch --viewer 4 --for 0", check=False).returncode != 0 and "get none: line3 line6" in site.log_of("forwarder")
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as camera, ThreadPoolExecutor() as pool:
        camera.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"tv3")
        camera.bind((HEAD_END, 0))

        def films() -> bool:
            seen = pool.submit(groups_at, "tv6")
            while not seen.done():
                for group in ("239.7.7.2", "239.7.7.1"):
                    camera.sendto(b"picture", (group, 5004))
                time.sleep(0.02)
            return seen.result() == {"239.7.7.1"}
        await_that("another VLAN's multicast goes by the operator's rules", films)
    print("The operator's VLANs and rules keep their effect.")

    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as wire, ThreadPoolExecutor() as pool:
        wire.bind(("up0", 3))
        wire.settimeout(60)
        pool.submit(site.run, "budget 0 1")
        while socket.inet_ntoa(wire.recv(20)[16:20]) != tier_group(1, LOW):
            pass
        assert groups_at("up0") == {tier_group(1, LOW)}
    await_tier(LOW)
    print("The lower tier came only once the upper had stopped.")


def speed(folder: Path) -> None:
    lines = range(1, Site(folder, 200).lines + 1)
    start_ovs(folder, ["up0", *(f"line{line}" for line in lines)])
    with subprocess.Popen([DRIVER, "ovs0", "up0"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as driver:
        def move(count: int, old: int | None, new: int) -> float:
            assert driver.stdin and driver.stdout
            was, now = ([{"port": f"line{line}", "group": tier_group(line, rung), "source": HEAD_END} for line in lines[:count]]
                        if rung is not None else [] for rung in (old, new))
            since_s = time.monotonic()
            print(json.dumps({"id": 1, "whole": old is None, "leave": was, "add": now, "remove": was, "join": now}), file=driver.stdin, flush=True)
            assert json.loads(driver.stdout.readline())["ok"]
            return 1000 * (time.monotonic() - since_s)

        move(len(lines), None, LOW)
        for count in (1, len(lines)):
            times = [move(count, turn % 2, 1 - turn % 2) for turn in range(40)]
            print(f"moving {count} of {len(lines)} lines: median {median(times):.0f} ms, most {max(times):.0f}")


def main() -> None:
    trials = {trial.__name__: trial for trial in (observe, ovs, vlans, speed)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("trial", choices=trials)
    parser.add_argument("--folder", type=Path, help="an empty one, in which the logs are kept")
    options = parser.parse_args()
    enter_own_network()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as temporary:
        trials[options.trial](options.folder or Path(temporary))


if __name__ == "__main__":
    main()
