"""The shipped clients (Java and Python behind a stateful firewall, Chromium directly and through HAProxy, HTTP through HAProxy) under faults."""
from plib import *
from rig.browser import Browser
import random, collections
R = random.Random(opt("--seed", 1))
def case():
    inside = home(); I = " ".join(inside)
    sh(f"""{I} nft 'add table ip f; add chain ip f i {{ type filter hook input priority 0; policy drop; }}; add rule ip f i ct state established,related accept'
       {I} sysctl -qw net.netfilter.nf_conntrack_udp_timeout_stream=30""")
    c = Cluster(network(24, mbps=200), agents=2, proxied=True); c._host_ = 0
    for a in c.agents: c.hosts[a] = "10.9.0.1"; c.launchers[a] = [*faked(a + ".clock"), LAUNCHER]
    args = c._arguments
    def arguments(n):
        r = args(n)
        if n[0] == "a": p = Path(n + ".yaml"); p.write_text(p.read_text().replace('"plain_http": false', '"plain_http": true').replace('"standby"', '"any"' if started else '"standby"'))
        return r
    started = False; c._arguments = arguments; tracked(c); c.up(); started = True
    spawn("haproxy", "haproxy", "-db", "-f", ROOT / "examples/proxy/haproxy.cfg", PLAYERS="127.0.0.1:8080", AGENT_1=c.address("a0"), AGENT_2=c.address("a1"))
    Path("go").touch(); A = c.address("a0")
    spawn("v1", *inside, *faked("v1.clock"), "java", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", f"{HERE}/classes:{Path(LAUNCHER).parents[1]}/lib/*", "Zap", A, c.ticket(1), 1)
    spawn("v2", *inside, "python3", "-B", HERE / "zap.py", A, c.ticket(2), 4)
    short = lambda v: tiercast("ticket", v, "--site", 0, "--for", "40s").split("tc1.")[1].split()[0]
    spawn("v6", *inside, "python3", "-B", ROOT / "examples/python/viewer.py", A, "tc1." + short(6), "--channel", 16)
    spawn("v7", *inside, LAUNCHER, "watch", "--agent", A, "--ticket", "tc1." + short(7), "--channel", 17)
    b = Browser(); b.js("L = {}; go = true")
    for v, at, base, zaps in (3, A, 7, 1), (4, "ws://127.0.0.1:8080/site-0", 10, 1), (8, A, 18, 0), (9, "ws://127.0.0.1:8080/site-0", 19, 0):
        t = c.ticket(v) if zaps else "tc1." + short(v)
        b.js(f"""{{ const l = L[{v}] = []; let busy = false, n = 0; const w = new TiercastViewer('{at}', '{t}', {{measure: () => ({{bandwidth_kbps: 100000}}),
          onAssignment: a => l.push(`A ${{a.channel ?? 0}} ${{a.kbps ?? 0}} ${{a.reason}}`), onAnswer: a => {{ busy = false; l.push(`R ${{a.outcome}} ${{a.reason}}`) }},
          onProblem: p => l.push('P ' + p), onContact: s => l.push('C ' + s)}});
          setInterval(() => {{ if (go && !busy && ({zaps} || !n)) {{ busy = true; const ch = {base} + n++ % 3; l.push('T ' + ch); w.tune(ch, 'tv') }} }}, 150) }}""")
    web = []
    def http_player(t):
        n = number = 0
        def ask(path, body):
            nonlocal number
            try: st, a = exchange("127.0.0.1:8080", "/site-0/v1/" + path, t, body)
            except (OSError, http.client.HTTPException): st, a = 0, {}
            x = a.get("assignment")
            if x and x["number"] > number: number = x["number"]; web.append(f"A {x.get('channel', 0)} {x.get('kbps', 0)} {x['reason']}")
            elif x and x["number"] < number: web.append(f"X older assignment {a} after {number}")
            elif "assignment" in a and not x and number: web.append(f"X null assignment {a}")
            if st not in (0, 200, 202, 409, 502, 503, 504): web.append(f"X status {st} {a}")
            time.sleep(.15); return a
        last = {}
        while True:
            last = ask("report", {"bandwidth_kbps": 100000, **({"clock": last["clock"], "measured_ms": last["now_ms"]} if "clock" in last else {})})
            if os.path.exists("go") and "clock" in last:
                n += 1; q = {"channel": 13 + n % 3, "device": "tv", "id": f"{last['clock']}-{last['now_ms']}000"}; web.append(f"T {q['channel']}")
                while (a := ask("tune", q)).get("outcome") not in ("admitted", "refused") and a.get("reason") != "agent_changed": pass
                web.append(f"R {a['outcome']} {a.get('reason')}")
    background(http_player, c.ticket(5))
    import re
    def logs():
        L = {int(k): v for k, v in b.js("L").items()}; b._link.heard.clear()
        L.update({5: list(web), 1: log("v1").splitlines(), 2: log("v2").splitlines()})
        for v in 6, 7: L[v] = [f"A {v + 10} {m[1]} -" if (m := re.search(r"(\d+) kbit/s", l)) else "A 0 0 -" if "ended" in l else "P " + l for l in log(f"v{v}").splitlines()]
        return L
    def off(kbps):
        bad = {}
        for v, l in logs().items():
            a = [x.split() for x in l if x[:2] == "A "]; mine = a and (int(a[-1][1]), int(a[-1][2]))
            tr = [x for x in l if x[:2] in ("T ", "R ")]
            if mine != held(c, v) or mine[1] != kbps or (tr and tr[-1][0] == "T"): bad[v] = mine, held(c, v), l[-4:]
        return bad
    time.sleep(12); wrong = []; end = now() + opt("--seconds", 600); addr = [2]; counts = collections.Counter()
    def owner():
        return "a1" if within(0, lambda: c.owns_site("a1")) else "a0"
    def fault():
        o = owner(); s = "a1" if o == "a0" else "a0"
        k = R.choice("kill kill term pause pause both standby fwd fwdpause wipe cut cutall ctl step step cstep offline move".split()); d = R.choice([.3, 1, 2.5, 6]); say(k, o, d); counts[k] += 1
        def kill(*ns, **kw): c.kill(*[n for n in ns if n in c.nodes], **kw)
        def pause(n):
            if n in c.nodes: c.signal(n, signal.SIGSTOP); time.sleep(d); c.signal(n, signal.SIGCONT)
        if k in ("kill", "term"): kill(o, gently=k == "term")
        elif k == "pause": pause(o)
        elif k == "both": kill(o, s)
        elif k == "standby": kill(s)
        elif k == "fwd": kill("f0")
        elif k == "wipe" and "f0" in c.nodes: c.wipe("f0")
        elif k == "fwdpause": pause("f0")
        elif k == "cut": c.block([o], ["c0"]); c.block(["c0"], [o])
        elif k == "cutall": c.block(c.agents, ["c0"]); c.block(["c0"], c.agents)
        elif k == "ctl": kill("c0")
        elif k == "step": Path(o + ".clock").write_text(R.choice(["+3", "+3600", "-3600", "+0", "+40"]))
        elif k == "cstep": Path("v1.clock").write_text(R.choice(["+3", "+3600", "-3600", "+0"]))
        elif k == "offline": sh(f"{I} ip link set eth0 down"); time.sleep(d * 3); sh(f"{I} ip link set eth0 up")
        elif k == "move": addr[0] += 1; sh(f"{I} ip addr flush dev eth0; {I} ip addr add 10.9.0.{addr[0]}/24 dev eth0")
        time.sleep(d)
    rounds = 0
    while now() < end:
        rounds += 1; Path("go").touch(); b.js("go = true"); time.sleep(1)
        for _ in range(R.randint(1, 3)): fault()
        c.heal(c.agents, ["c0"]); c.heal(["c0"], c.agents)
        c.start(*[n for n in ("c0", "f0") if n not in c.nodes])
        if not any(a in c.nodes for a in c.agents): c.start(R.choice(c.agents))
        kbps = 2000 if rounds % 2 else 7800
        until("budget", lambda: "in_force" in str(x := c.ask("budgets", {"source": "noc", "budgets": [{"site": 0, "kbps": 18500 if rounds % 2 else 190000}]})) or say(x, c.site()), 60, 1)
        os.remove("go"); b.js("go = false"); t = now()
        ok = within(45, lambda: not {v: x for v, x in off(kbps).items() if kbps == 2000 or x[0] != x[1]}, .5)
        say("round", rounds, "settled" if ok else f"WRONG {off(kbps)}", round(now() - t, 1))
        if not ok: wrong.append(rounds)
        if missing := [a for a in c.agents if a not in c.nodes]: c.start(*missing); time.sleep(8)
    for v, l in logs().items():
        ch = asked = admitted = 0; took = False
        for i, x in enumerate(l):
            w = x.split() or [""]; bad = w[0] == "X" or x == "C closed"
            if w[0] == "T": asked = int(w[1])
            if w[0] == "A": ch = int(w[1]); bad = v not in (6, 7) and ch not in (asked, admitted) or not ch or w[2] == "0"
            if w[0] == "R":
                counts[w[1], w[2] if w[1] != "admitted" else ""] += 1
                if w[1] == "admitted": admitted = asked
                bad = ch != admitted; asked = 0
            if bad: wrong.append(v); say("WRONG", v, l[max(0, i - 5):i + 3])
    return bool(wrong), f"{rounds} rounds, {dict(counts)}, wrong: {wrong}"
main(case)
