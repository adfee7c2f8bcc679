from fleet import *
def metrics(c):
    return subprocess.run(f"curl -sk -H 'Authorization: Bearer {c._token}' https://127.0.0.1:7102/metrics | grep -E '^tiercast_(region|alarm\\{{)'", shell=True, capture_output=True, text=True).stdout
def case():
    net = network(3, sites=2)
    c = Fleet(net, 1, (0,)).up()
    ps = [c.player(v).join(v) for v in (1,2,3)]
    cli("backup","b.json")
    cli("budget", 0, "100%", "--for", "15s", "--maintenance")
    c.kill("a0"); time.sleep(4); say(c.alarms(), metrics(c))
    cli("budget", 0, "7", "--from", "in 60m", "--for", "1h")
    cli("whatif", 0, "--at", "in 70m"); cli("budgets")
    time.sleep(8); say(c.alarms(), metrics(c))
    c.start("a0"); c.served(); time.sleep(3)
    cli("whatif", 0, "--at", "in 70m"); cli("whatif", 0, "--at", "in 170m")
    cli("budget", 1, "7", "--from", "in 60m", "--for", "1h"); cli("whatif", 1, "--at", "in 70m")
    cli("budget", 0, "5", "--for", "10m");cli("whatif", 0, "--at", "in 20m")
    c.kill("a0"); c.restore("b.json"); time.sleep(2)
    cli("whatif", 0, "--at", "in 70m"); cli("whatif", 0, "3"); cli("status"); say(metrics(c)); cli("sites"); cli("site",0); cli("why",1); cli("ports"); cli("channels")
    cli("channel", 1, "--reserve", 7800, "--dry-run"); cli("config","diff","network.yaml"); cli("priority", "--site", 0)
    c.start("a0"); c.served(); time.sleep(75)
    for v in 1,2,3: cli("why", v, "--at", "15s")
    cli("report", "--since", "10m"); cli("events","--since","10m"); cli("timeline",0); cli("audit"); cli("config","versions")
    return False, ""
main(case)
