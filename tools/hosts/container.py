#!/usr/bin/env python3
"""Runs a whole site from the archive as a container would, and keeps a box's picture through faults of its supervisor.

The root and /tmp are read-only. The limit on memory is shown to the JVMs in the files of a cgroup, but no kernel enforces it.
"""
import re
import shutil

from hosts import Host, Hosts, await_that, built, enter_own_namespaces
from sites import NET_ADMIN, NET_RAW, SYS_NICE, WIRING, Machine, Screen, ask, expect

LIMIT_MIB = 1024
NODES = ["forwarder", "agent", "relay-a", "relay-b", "monitor"]
UP = "tiercast up /etc/site.yaml >>/data/log 2>&1 &"

CENTRE = """
    export TIERCAST_JAVA_OPTS=-XX:TieredStopAtLevel=1
    tiercast keys create keys --enrol-sites --controller centre:7100
    tiercast init --keys keys/controller-0 --data data --network /opt/tiercast/examples/network/network.yaml --shards 1
    tiercast controller --keys keys/controller-0 --data data >/var/log/tiercast-controller.log 2>&1 &
    tiercast keys enrol keys agent agent --sites 0
    echo '{address: centre, standby_for: site, folder: standby, keys: keys, controllers: "centre:7101"}' >standby.yaml
    tiercast up standby.yaml >/var/log/tiercast-standby.log 2>&1 &
"""

SITE = """
address: site
folder: /data
forwarder: {bridge: br0, uplink: up0, ports: ports.csv, leave_ms: 0}
relay: {channels: /data/channels.csv, standby: "centre:7500"}
monitor:
"""

CONTAIN = f"""
    printf 'viewer,port,igmp_device\\n1,line2,tv\\n2,line1,tv\\n' >/etc/ports.csv
    sed -i '/ site$/d' /etc/hosts  # as when its name server is out of reach
    mkdir -p /data; mount -t tmpfs tmpfs /data; chown nobody: /data; ln -s ../../data/log /var/log/tiercast.log
    printf 'number,address\\n2,udp://239.9.0.2:5000\\n' >/data/channels.csv
    cp -a /opt/tiercast/conf /run/conf; mount --bind /run/conf /opt/tiercast/conf
    mount -t tmpfs tmpfs /sys/fs/cgroup
    while IFS=: read -r _ controller group; do
      mkdir -p /sys/fs/cgroup/$controller/$group
      echo {LIMIT_MIB << 20} | tee /sys/fs/cgroup/$controller/{{.,$group}}/memory.{{max,limit_in_bytes}}
    done </proc/self/cgroup
    for place in / /tmp /dev/shm /run; do mount -o remount,bind,ro $place; done
"""


def unpack(host: Host) -> Host:
    shutil.copy(built("*.tar.gz"), host.path("/tmp/archive"))
    host.run("mkdir -p /opt/tiercast; tar -xzf /tmp/archive -C /opt/tiercast --strip-components 1; rm /tmp/archive;"
             "ln -sf /opt/tiercast/bin/tiercast /usr/bin")
    return host


def check_memory(site: Machine) -> None:
    """Starts another JVM with each one's options, since a read-only /tmp lets no tool attach."""
    heaps = {}
    for name, pid in site.processes().items():
        flags = site.host.run(f"sed -z '/^-cp$/,$d' /proc/{pid}/cmdline | xargs -0 sh -c '\"$@\" -XX:+PrintFlagsFinal -version' sh")
        heaps[name] = int(re.findall(r" MaxHeapSize += (\d+)", flags)[0]) >> 20
    expect(f"the heaps' limits {heaps} leave room in {LIMIT_MIB} MiB", sum(heaps.values()) <= 0.6 * LIMIT_MIB, True)
    expect(f"what the processes use {site.memory_mib()} fits", sum(site.memory_mib().values()) < LIMIT_MIB, True)


def story(centre: Host, site: Machine) -> None:
    centre.run(CENTRE)
    await_that("the controller is ready", lambda: "ready" in centre.path("/var/log/tiercast-controller.log").read_text())
    tokens = centre.run("tiercast enrolment tokens 0 --certificates-last 60s --cluster keys/cluster.json 2>/dev/null")
    site.host.path("/etc/site.yaml").write_text(f"{SITE}token: {tokens.rpartition(',')[2]}")
    site.host.run(WIRING + CONTAIN)
    expect("one command starts every node", site.renewed_by(UP), ["site", *NODES])
    site.expect_rights("nobody", {"site": NET_ADMIN | NET_RAW | SYS_NICE, "forwarder": NET_ADMIN | NET_RAW | SYS_NICE,
                                  "agent": SYS_NICE, "relay-a": NET_RAW, "relay-b": NET_RAW, "monitor": SYS_NICE})
    standby = Machine(centre, "/root/standby")
    await_that("a standby runs with keys that were made offline", lambda: "site" in standby.processes())
    standby.expect_rights("root", {"site": SYS_NICE, "agent": SYS_NICE})
    box = Screen(site.host, "box", "239.9.0.2")
    box.await_video()

    expect("a second supervisor is refused", "another 'tiercast up'" in site.host.attempt("tiercast up /etc/site.yaml").stdout, True)
    site.host.run(f"kill -KILL {site.processes()['site']}")
    box.await_video()
    expect("the next supervisor adopts every node", site.renewed_by(UP), ["site"])
    expect("a dead relay returns", site.renewed_by(f"kill -KILL {site.processes()['relay-a']}"), ["relay-a"])
    site.host.run(f"touch /opt/tiercast/conf/*; kill -HUP {site.processes()['site']}")
    box.await_video()
    expect("a new build replaces every node", site.renewed_by(UP), ["site", *NODES])
    box.await_video()
    print(f"The longest gap in the box's stream was {box.longest_gap_s():.2f} s")
    check_memory(site)
    await_that("the certificates are renewed", lambda: "Renewed the certificates" in site.host.path("/data/log").read_text())
    site.host.run(f"touch /data/channels.csv; kill -HUP {site.processes()['site']}")
    box.await_video()
    expect("a changed file replaces the nodes that read it", site.renewed_by(UP), ["site", "relay-a", "relay-b"])

    agent = site.processes()["agent"]
    site.host.run(f"kill -STOP {agent}")
    await_that("the standby has the site", lambda: ask(centre, "site 0")["agent"] == "centre:7500")
    Screen(site.host, "tv", "239.9.0.2").await_video()
    print("ok: the relays get a new box admitted by the standby")
    site.host.run(f"kill -CONT {agent}; kill {site.processes()['site']}")
    await_that("SIGTERM stops every node", lambda: not site.host.attempt("pgrep java").stdout)
    expect("nothing needed to write elsewhere", re.findall(r".*(?:not writable|Read-only).*", site.host.path("/data/log").read_text()), [])


def main() -> None:
    enter_own_namespaces()
    hosts = Hosts({"centre": "10.0.0.1", "site": "10.0.1.1"})
    try:
        story(unpack(hosts.start("centre")), Machine(unpack(hosts.start("site")), "/data"))
    except BaseException:
        hosts.print_logs()
        raise


if __name__ == "__main__":
    main()
