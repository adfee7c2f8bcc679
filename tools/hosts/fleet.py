#!/usr/bin/env python3
"""Runs the package's Ansible example, as docs/ansible.md says, against bare hosts, and then upgrades them under faults."""
import json
import re
import shutil
import subprocess
import time

from hosts import ROOT, Host, Hosts, await_that, built, enter_own_namespaces
from sites import WIRING, Screen, ask, expect
from walkthrough import SPARE_THE_CORES

CONTROLLERS, SITE_MACHINES = ["c0", "c1", "c2"], ["b0", "s0", "s1"]
ADDRESSES = {name: f"10.0.0.{number}" for number, name in enumerate([*CONTROLLERS, *SITE_MACHINES, "operator"], 1)}

# The role's file would override the unit's options.
QUICK = "tiercast_controller_java_options: -XX:TieredStopAtLevel=1 -Dtiercast.noRehearsals=true"

# The same code as the next release, which its nodes then report.
NEXT = "99.0.0"
REPACK = f"""dpkg-deb --raw-extract tiercast.deb next; mkdir jar; cd jar
             sed -i 's/^Version: .*/Version: {NEXT}/' ../next/DEBIAN/control
             mkdir -p tv/tiercast/runtime; echo {NEXT} >tv/tiercast/runtime/version.txt
             jar --update --file ../next/opt/tiercast/lib/*tiercast-runtime*.jar tv/tiercast/runtime/version.txt
             cd ..; dpkg-deb -Znone --build next tiercast.deb; rm -r next jar"""

ANSIBLE_CFG = """[defaults]
interpreter_python = /usr/bin/python3
display_skipped_hosts = false
[ssh_connection]
ssh_executable = /root/enter
transfer_method = piped
pipelining = true
"""


class Fleet:
    def __init__(self, hosts: Hosts) -> None:
        self.machines = {name: hosts.start(name) for name in CONTROLLERS + SITE_MACHINES}
        self.operator = hosts.start("operator", own_processes=False)
        self.operator.install(built("*.deb"))
        shutil.copy(built("*.deb"), self.operator.path("/root/tiercast.deb"))
        self.operator.path("/root/ansible.cfg").write_text(ANSIBLE_CFG)
        # In place of ssh, whose last two arguments are the host and the command.
        entries = "".join(f'{name}) exec {" ".join(host.enter)} sh -c "${{@: -1}}" ;;\n' for name, host in self.machines.items())
        self.operator.path("/root/enter").write_text(f'#!/bin/bash\ncase "${{@: -2:1}}" in\n{entries}esac\nexit 255\n')
        self.operator.run("chmod +x enter")
        for name, host in self.machines.items():
            host.run("rm -rf /var/lib/apt/lists/*" + SPARE_THE_CORES + (WIRING if name.startswith("s") else ""))
        self.said = ""

    def run(self, script: str) -> tuple[bool, list[str]]:
        """Whether it succeeded, and the machines on which it started or ended a process of Tiercast's."""
        before, began = self.processes(), time.monotonic()
        done = self.operator.attempt("export LC_ALL=C.UTF-8\n" + script)
        self.said = done.stdout
        print(f"({time.monotonic() - began:.0f} s)")
        return done.returncode == 0, [name for name, now in self.processes().items() if now != before[name]]

    def play(self, flags: str = "", **variables: object) -> tuple[bool, list[str]]:
        return self.run(f"ansible-playbook -i inventory.yml fleet.yml {flags} -e '{json.dumps(variables)}'")

    def processes(self) -> dict[str, str]:
        return {name: host.attempt("pgrep --exact java").stdout for name, host in self.machines.items()}

    def releases(self) -> set[str]:
        status = ask(self.operator, "status")
        return {node["version"] for node in status["controllers"] + status["site_nodes"]}

    def expect_words(self, words: str) -> None:
        expect(f"it says '{words}'", words in self.said, True)


def install(fleet: Fleet) -> Screen:
    preparing, *running = re.findall(r"```sh\n(.*?)```", (ROOT / "docs/ansible.md").read_text(), re.DOTALL)
    fleet.operator.run(preparing + f"mkdir group_vars; echo '{QUICK}' >group_vars/all.yml")
    expect("no cluster is founded unasked", fleet.play(), (False, []))
    fleet.expect_words("-e tiercast_found=true")
    fleet.operator.run("printf '%s\\n' site,viewer,port 0,1000,line1 >ports.csv")
    expect("the page installs every machine", fleet.run("export ANSIBLE_VERBOSITY=3\n" + "".join(running)), (True, CONTROLLERS + SITE_MACHINES))
    expect("no token is shown", "tce1_" in fleet.said, False)
    screen = Screen(fleet.machines["s0"], "tv")
    fleet.operator.run("tiercast watch --cluster keys/cluster.json --viewer 1000 --site 0 --agent s0:7500 --standby b0:7500"
                       " --channel 2 --bandwidth-kbps 20000 --for 900 >/dev/null 2>&1 &")
    screen.await_video()
    return screen


def cut_off(host: Host, verb: str) -> None:
    host.run("; ".join(f"ip route {verb} blackhole {ADDRESSES[name]}" for name in CONTROLLERS))


def upgrade(fleet: Fleet) -> None:
    old = fleet.releases()
    fleet.operator.run(REPACK)
    fleet.machines["c2"].run("systemctl disable --now tiercast-controller; rm -r /var/lib/tiercast/controller")
    expect("a controller that cannot be spared stops the run", fleet.play("--limit c0,b0", tiercast_safe_wait_s=1), (False, []))
    fleet.expect_words("controller 2 is unreachable")
    expect("one that has lost its disk is started", fleet.play("--limit c2", tiercast_found=True), (True, ["c2"]))
    expect("but it founds nothing", "Create the data folder" in fleet.said, False)

    cut_off(fleet.machines["s1"], "add")
    fleet.operator.run("echo 'tiercast_mains: {hosts: {s2: {tiercast_site: 2}}}' >unreachable.yml")
    expect("sites that are cut off or unreachable are passed over, and the rest of their batch is not",
           fleet.play("-i unreachable.yml", tiercast_batches=[3]), (False, ["c0", "c1", "b0", "s0"]))
    fleet.expect_words("[s2]: UNREACHABLE")
    fleet.expect_words("run this again later: the site is cut off (sites 1)")
    cut_off(fleet.machines["s1"], "del")
    await_that("the status shows both releases", lambda: fleet.releases() == old | {NEXT})


def break_and_mend(fleet: Fleet) -> None:
    wrong = {"forwarder": {"bridge": "br9", "uplink": "up0"}}
    expect("a machine that does not return stops the later batches",
           fleet.play("--limit tiercast_mains", tiercast_settings=wrong, tiercast_well_wait_s=8), (False, ["s0"]))
    fleet.expect_words("tiercast-site is not ready")
    passed, touched = fleet.play("--limit tiercast_mains", tiercast_settings=wrong, tiercast_safe_wait_s=1, tiercast_well_wait_s=8)
    # The broken machine keeps trying to start by itself, so there only the playbook's own count says what it did.
    expect("so does a repeat of that run", (passed, [name for name in touched if name != "s0"]), (False, []))
    expect("and it changes nothing", re.findall(r"^(\w+) +: ok=\d+ +changed=(\d+)", fleet.said, re.MULTILINE), [("s0", "0")])
    fleet.expect_words("has not been well since its last restart")
    expect("it can be mended", fleet.play("--limit s0", tiercast_unsafe=True), (True, ["s0"]))
    expect("the next run restarts only what was left", fleet.play(), (True, ["s1"]))
    expect("and changes nothing else", re.findall(r"^(\w+) +: ok=\d+ +changed=[1-9]", fleet.said, re.MULTILINE), ["s1"])
    await_that("the status shows only the new release", lambda: fleet.releases() == {NEXT})
    expect("a machine is not taken for another site's", fleet.play("--limit s1", tiercast_site=2), (False, []))
    fleet.expect_words("enrolled for site 1, not 2")
    expect("a new file is followed by a restart", fleet.play("--limit s1", tiercast_files=["ports.csv"], tiercast_unsafe=True), (True, ["s1"]))


def main() -> None:
    enter_own_namespaces()
    hosts = Hosts(ADDRESSES)
    fleet = Fleet(hosts)
    try:
        screen = install(fleet)
        upgrade(fleet)
        break_and_mend(fleet)
        screen.await_video()
        print(f"The viewer still has video. Its longest gap was {screen.longest_gap_s():.2f} s.")
    except (SystemExit, subprocess.TimeoutExpired):
        hosts.print_logs()
        print(fleet.said[-6000:])
        raise


if __name__ == "__main__":
    main()
