"""Real snmpd, SNMPv3: two devices with one user name and different passwords, cuts, and restarts of each."""
from plib import *
def case():
    c = Cluster(network(mbps=50000)).up()
    sh("for n in 1 2 3 4; do ip link add e$n up type veth peer name p$n; ip link set p$n up; done")
    def start(n):
        return spawn(f"snmpd{n}", "snmpd", "-f", "-Lo", "-C", "-c", f"d{n}.conf", f"udp:127.0.0.1:116{n}", SNMP_PERSISTENT_DIR=os.path.abspath(f"p{n}"), MIBS="")
    for n in 1, 2:
        Path(f"d{n}.conf").write_text(f"createUser poller SHA-256 0123456{n} AES secret-priv{n}\nrouser poller priv\n")
        Path(f"s{n}.yaml").write_text(f"address: 127.0.0.1:116{n}\ninterfaces: [e{2*n-1}, e{2*n}]\nuser: poller\nauth_password: 0123456{n}\nprivacy_password: secret-priv{n}\n")
    d = {n: start(n) for n in (1, 2)}; time.sleep(3)
    spawn("monitor", LAUNCHER, "monitor", "--keys", "keys/monitor", "--snmp", "s1.yaml", "--snmp", "s2.yaml"); bad = []
    def expect(what, k):
        t = now(); seen = set()
        ok = within(20, lambda: seen.add(b := c.site()["budget_kbps"]) or b == k); say(what, bool(ok), round(now() - t, 1), seen)
        if not ok or 0 in seen: bad.append(what)
    expect("start", 18800000)
    for n, how in (1, 9), (2, 15), (1, 15), (2, 9):
        send(d[n], how); d[n].wait(); d[n] = start(n); time.sleep(1)
        sh(f"ip link set p{2*n} down"); expect(f"cut {n}", 9400000); sh(f"ip link set p{2*n} up"); expect("back", 18800000)
    sh("ip link del e1"); expect("gone", 9400000); sh("ip link add e1 up type veth peer name p1; ip link set p1 up"); expect("new index", 18800000)
    say(log("monitor")[-1500:])
    return bool(bad), str(bad)
main(case)
