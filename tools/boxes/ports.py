#!/usr/bin/env python3
"""A site with no ports file: a real bridge, a relay and boxes follow `tiercast ports` through restarts, lost disks and a restore.

It fails if a line does not get what it should, and judges no times. It needs no root.
"""
import argparse
import shutil
import socket
import subprocess
import tempfile
from pathlib import Path

from measure import join_group
from network import Site, await_that, box_group, enter_own_network, tier_group
from switches import HIGH, TIERS_KBPS, alarms, groups_at
from video import broadcast, encode

HEADING = "site,viewer,port,igmp_device\n"


def has_box_picture(line: int) -> bool:
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as wire:
        wire.bind((f"tv{line}", 0x800))
        wire.settimeout(0.5)
        try:
            packets = [wire.recv(20) for _ in range(10)]
        except TimeoutError:
            return False
        return any(packet[9] == socket.IPPROTO_UDP and packet[16:] == socket.inet_aton(box_group(1)) for packet in packets)


def tell(folder: Path) -> None:
    site = Site(folder, 3)
    site.ports_flag = ""

    def upload(rows: str, status: int = 0, flags: str = "") -> str:
        (folder / "ports.csv").write_text(HEADING + rows)
        done = site.run(f"ports ports.csv {flags}", check=False)
        print(done.stdout + done.stderr, end="")
        assert done.returncode == status
        return done.stdout + done.stderr

    def await_state(state: str) -> None:
        await_that(f"the table is {state}", lambda: f'"{state}"' in site.run("ports --json", check=False).stdout)

    def kill(*names: str) -> None:
        for name in names:
            site.nodes[name].kill()
            site.nodes[name].wait()

    def start_forwarder() -> None:
        site.start_forwarder()
        await_that("the forwarder has its table", lambda: "uploaded ports table, of 2 viewers" in site.log_of("forwarder"))

    (folder / "ports.csv").write_text(HEADING + "0,1,line1,\n0,2,line2,tv\n")
    site.start(1, TIERS_KBPS, relays=1)
    broadcast([(encode(folder / f"{rung}.ts", rung, kbps, "160x90", 200), kbps) for rung, kbps in enumerate(TIERS_KBPS)], 1)
    site.spawn("viewer", "watch --cluster keys/cluster.json --viewer 1 --channel 1 --bandwidth-kbps 20000")
    with join_group(2, box_group(1)):
        await_that("a player and a box have pictures", lambda: groups_at("tv1") == {tier_group(1, HIGH)} and has_box_picture(2))
        assert "relay" in [node["role"] for node in site.ask("status")["site_nodes"] if node["version"]]
        assert "0 added, 1 changed and 0 removed" in upload("0,1,line1,\n0,2,line3,tv\n")
        await_that("the box's old line is dark", lambda: not has_box_picture(2))

    with join_group(3, box_group(1)), (folder / "changes").open("w") as changes:
        await_that("its new line has the picture", lambda: has_box_picture(3))
        subprocess.Popen("stdbuf -oL bridge monitor mdb".split(), stdout=changes)
        assert "0 of 2 at site 0" in upload("0,9,line1,\n", status=1)

        site.run("backup backup.json")
        kill("controller", "agent", "forwarder")
        start_forwarder()
        site.start_agent()
        print("A cut-off site has its table after a restart.")

        shutil.rmtree(folder / "controller")
        site.run("restore backup.json --keys keys/controller-0 --data controller")
        site.start_controller()
        await_state("in_force")
        assert [row["port"] for row in site.ask("ports --site 0")["rows"]] == ["line1", "line3"]
        print("Restored controllers have it back from the site.")

        kill("controller", "forwarder")
        shutil.rmtree(folder / "forwarder")
        start_forwarder()
        print("A cut-off forwarder with an empty disk has it from its agent.")
        site.start_controller()
        await_state("in_force")

        kill("agent", "forwarder")
        shutil.rmtree(folder / "forwarder")
        await_state("pending")
        site.start_agent()
        start_forwarder()
        await_state("in_force")
        print("A site that has lost everything has it from the controllers.")

        (folder / "ports.csv").write_text(HEADING + "0,1,ge-0/0/1,\n0,2,line3,tv\n")
        site.run("ports ports.csv", check=False)
        await_state("refused")
        assert "'ge-0/0/1' cannot name an interface" in alarms(site)
        await_that("the box has its picture", lambda: has_box_picture(3))
        assert not any(line.startswith("Deleted") and "line1" in line and tier_group(1, HIGH) in line
                       for line in (folder / "changes").read_text().splitlines())
        print("The player's line never lost its group.")

        upload("", flags="--site 0 --allow-removal")
        await_that("an empty table is obeyed", lambda: not groups_at("tv1") and not has_box_picture(3))
        assert "Deleted dev br0 port line1" in (folder / "changes").read_text()
        print("An empty table takes the pictures away once that is allowed.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--folder", type=Path, help="an empty one, in which the logs are kept")
    options = parser.parse_args()
    enter_own_network()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as temporary:
        tell(options.folder or Path(temporary))


if __name__ == "__main__":
    main()
