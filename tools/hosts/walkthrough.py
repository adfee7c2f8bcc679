#!/usr/bin/env python3
"""Installs the package on ten hosts, runs the commands of docs/install.md, and then tries the sites that they made."""
import json
import re
import shutil
from collections import Counter

from hosts import HERE, ROOT, Host, Hosts, await_that, built, enter_own_namespaces
from sites import NET_ADMIN, NET_RAW, WIRING, Machine, Screen, ask, expect

SITES = range(3)
ADDRESSES = {f"{kind}{n}": f"10.0.{row}.{n + 1}" for row, kind in enumerate("csb") for n in SITES}
CERTIFICATES_LAST_S = 120
ZAPPERS_AT_A_SITE = 30
WORDS_OF_THE_PAGE_IN_0_5_0 = 752

# Nine hosts would otherwise make class archives and rehearse, on the cores of one.
SPARE_THE_CORES = """
    for unit in controller site; do
      mkdir -p /etc/systemd/system/tiercast-$unit.service.d
      printf '[Service]\\nEnvironment=CACHE_DIRECTORY= "TIERCAST_JAVA_OPTS=-XX:TieredStopAtLevel=1 -Dtiercast.noRehearsals=true"\\n' \\
        >/etc/systemd/system/tiercast-$unit.service.d/test.conf
    done
"""


def follow_guide(operator: Host, machines: dict[str, Host]) -> None:
    entries = "".join(f'{name}) {" ".join(host.enter)} sh -c "${{*:2}}" ;; ' for name, host in machines.items())
    counting = f"""ssh() {{ echo $1 >>commands; case $1 in {entries} *) false ;; esac; }}
                   tiercast() {{ echo operator >>commands
                                 [ "$1" != enrolment ] || set -- "$@" --certificates-last {CERTIFICATES_LAST_S}s
                                 command tiercast "$@"; }}\n"""
    page = (ROOT / "docs/install.md").read_text()
    expect("the page is shorter than it was", len(page.split()) < WORDS_OF_THE_PAGE_IN_0_5_0, True)
    setting_up, watching = ("".join(re.findall(r"```sh\n(.*?)```", part, re.DOTALL))
                            for part in page.split("## 6. Watch"))
    said = operator.run(counting + setting_up + "unset -f tiercast\n" + watching)
    print(said)
    commands = Counter(operator.run("cat commands").split())
    expect("each site's machine took one command", {commands.pop(f"{kind}{n}") for kind in "sb" for n in SITES}, {1})
    expect(f"the {commands.total()} other commands are at most eight", commands.total() <= 8, True)
    expect("the guide's viewers were admitted", len(re.findall(r"channel 2 .*kbit/s.*239\.20\.2\.", said)) >= len(SITES), True)


def watch_everywhere(operator: Host, machines: dict[str, Host]) -> list[Screen]:
    screens = [Screen(machines[f"s{n}"], "tv") for n in SITES]
    neighbour = Screen(machines["s0"], "box")
    for n in SITES:
        operator.run(f"tiercast watch --cluster keys/cluster.json --viewer 100{n} --site {n} --agent s{n}:7500 --standby b{n}:7500"
                     " --channel 2 --bandwidth-kbps 20000 --for 600 >/dev/null 2>&1 &")
    for screen in screens:
        screen.await_video()
    print("ok: video reaches a viewer's line at each site")
    expect("a line without a viewer gets none", neighbour.arrivals, [])
    return screens


def renew_under_load(operator: Host, machines: dict[str, Host]) -> None:
    """By the end, every certificate that a site's node holds now has expired."""
    sites = [Machine(machines[f"{kind}{n}"]) for kind in "sb" for n in SITES]
    rows = [f"{n},{2000 + 100 * n + each}" for n in SITES for each in range(ZAPPERS_AT_A_SITE)]
    shutil.copy(HERE / "zapping.py", operator.path("/root"))
    operator.run(f"""printf '%s,line2\\n' {" ".join(rows)} >>ports.csv; printf '%s\\n' site,viewer {" ".join(rows)} >viewers.csv
                     tiercast ports ports.csv --cluster keys/cluster.json
                     tiercast ticket --table viewers.csv --cluster keys/cluster.json >tickets.csv""")
    await_that("the new ports are in force", lambda: [site["state"] for site in ask(operator, "ports")["sites"]].count("in_force") == len(SITES))
    before = [site.processes() for site in sites]
    for site in sites:
        site.host.run("cp -r /var/lib/tiercast/keys earlier")
    answers = json.loads(operator.run(f"PYTHONPATH=/opt/tiercast/examples/python python3 -B zapping.py {CERTIFICATES_LAST_S + 3} <tickets.csv"))
    expect(f"no request was refused: {answers}", sorted(answers), [f"site {n}: admitted" for n in SITES])
    ages = "for keys in earlier /var/lib/tiercast/keys; do for file in $keys/*/cert.pem; do openssl x509 -checkend 0 <$file || :; done | uniq; done"
    expect("the earlier certificates have expired, and each node has a new one", {site.host.run(ages) for site in sites},
           {"Certificate will expire\nCertificate will not expire\n"})
    expect("no node restarted for that", [site.processes() for site in sites], before)


def try_the_unit(main: Machine, screen: Screen) -> None:
    main.expect_rights("tiercast", {"site": NET_ADMIN | NET_RAW, "forwarder": NET_ADMIN | NET_RAW, "agent": 0})
    print("MiB of memory:", main.memory_mib())
    expect("systemd finds no fault in the units", main.host.run("systemd-analyze verify --man=no /lib/systemd/system/tiercast-*"), "")
    expect("a restart of the unit leaves the nodes", main.renewed_by("systemctl restart tiercast-site"), ["site"])
    expect("a dead forwarder returns", main.renewed_by(f"kill -KILL {main.processes()['forwarder']}"), ["forwarder"])
    before = main.host.run("cat /etc/tiercast/site.yaml")
    refused = main.host.attempt("tiercast-setup site <<<'{address: s0, forwarder: {brigde: br0}}'")
    expect("a bad file changes nothing", (refused.returncode, main.host.run("cat /etc/tiercast/site.yaml")), (2, before))
    screen.await_video()


def stop_without_a_supervisor(stopped: Host, failed: Host) -> None:
    stopped.run("systemctl restart tiercast-site; systemctl stop tiercast-site")
    expect("a stop before Java has started stops the nodes", stopped.attempt("pgrep --list-full --full [-]Dtiercast.node=").stdout, "")
    failed.run("echo 'misspelt: 1' >>/etc/tiercast/site.yaml; systemctl restart tiercast-site")
    await_that("a wrong file fails the unit", lambda: failed.attempt("systemctl is-active tiercast-site").returncode != 0)
    failed.run("dpkg --remove tiercast; test -d /var/lib/tiercast/keys -a -L /etc/systemd/system/multi-user.target.wants/tiercast-site.service")
    expect("removing the package stops the nodes", failed.running_java(), [])
    for accounts in "userdel tiercast; groupadd -f tiercast", "usermod --gid nogroup tiercast; groupdel tiercast":
        stopped.run(f"{accounts}; /var/lib/dpkg/info/tiercast.postinst configure")
        expect(f"the package installs after '{accounts}'", "tiercast" in stopped.run("id --name --groups tiercast").split(), True)


def fail_an_agent(operator: Host, machines: dict[str, Host]) -> None:
    Machine(machines["s0"]).renewed_by("kill -KILL $(cat /var/lib/tiercast/run/agent)")
    await_that("a standby takes over", lambda: ask(operator, "site 0")["agent"] == "b0:7500", 30)
    print("ok: a standby takes over")


def fail_an_uplink(operator: Host, machines: dict[str, Host]) -> None:
    machines["s1"].run("ip link set feed down")
    await_that("a site without a monitor follows its uplink", lambda: ask(operator, "site 1")["summary"]["parked"] == 1)
    print("ok: a site without a monitor follows its uplink")


def main() -> None:
    enter_own_namespaces()
    hosts = Hosts({**ADDRESSES, "operator": "10.0.9.1"})
    image = hosts.image(built("*.deb"), SPARE_THE_CORES)
    machines = {name: hosts.start(name, image) for name in ADDRESSES}
    operator = hosts.start("operator", image, own_processes=False)
    try:
        for n in SITES:
            machines[f"s{n}"].run(WIRING)
        follow_guide(operator, machines)
        screens = watch_everywhere(operator, machines)
        expect("a controller is not founded twice", machines["c0"].attempt("tiercast-setup founder").returncode, 2)
        Machine(machines["b0"]).expect_rights("tiercast", {"site": 0, "agent": 0})
        fail_an_agent(operator, machines)
        renew_under_load(operator, machines)
        fail_an_uplink(operator, machines)
        try_the_unit(Machine(machines["s2"]), screens[2])
        stop_without_a_supervisor(machines["s1"], machines["s2"])
    except BaseException:
        hosts.print_logs()
        raise


if __name__ == "__main__":
    main()
