"""One site, a model of what was confirmed, moves, pending calls in backups, calls before the report, stale survivors."""
from fleet import *
import random
SEED, N, SECS = int(sys.argv[2]), int(sys.argv[3]), int(sys.argv[4])
R = random.Random(SEED)
def case():
    net = network(3); Path("first.yaml").write_text(json.dumps(net))
    c = Fleet(net, N).up(); c.enrol(0, "a1", "f1"); own = [0]
    ps = [c.player(v, 0, p).join(v) for v, p in ((1,"basic"),(2,"critical"))]
    B, O, K, P, U, n, bad, backups, dead, live = {}, {}, {}, [None], [100], [0], [], [], {}, {}
    def do(path, body=None, method=""):
        st, a = c.ask(path, body, method); say("  ", method, path, json.dumps(body)[:140], st, str(a)[:150] if st != 200 else [x.get("state") for x in a["sites"]] if isinstance(a.get("sites"), list) else a.get("state", a.get("ids",""))); return a if st == 200 else None
    good = lambda a: a and a["sites"][0]["state"] in ("in_force", "pending", "due", "stored", "unchanged")
    def ticket():
        n[0] += 1; k = c.api("ticket-keys")["ids"][-1]; K.setdefault(k, [c.api("tickets", {"viewer": 1000+n[0], "site": "0"})["ticket"], True])
    def backup(): n[0] += 1; tiercast("backup", f"b{n[0]}.json"); backups.append(f"b{n[0]}.json"); say("   backup", backups[-1])
    def op(kinds="budget budget withdraw withdraw plan cancel reading reading over over clear clear ports apply rotate retire grant revoke backup"):
        n[0] += 1; k = R.choice(kinds.split()); kbps = R.randrange(30, 50)*1000; src = R.choice("xy"); v = R.randrange(3, 6)
        if k == "budget" and good(do("budgets", {"source": src, "sequence": n[0] if R.random() < .5 else 0, "budgets": [{"site": 0, "kbps": kbps}]})): B[src] = kbps
        if k == "withdraw" and good(do("budgets", {"source": src, "sequence": n[0] if R.random() < .5 else 0, "budgets": [{"site": 0, "withdraw": True}]})): B.pop(src, 0); B.pop("r" + src, 0)
        if k == "plan":
            a = do("budgets", {"source": src, "starts_wall_ms": R.choice([int(time.time()+1), int(T0+5000)])*1000, "budgets": [{"site": 0, "kbps": kbps}]})
            if good(a): B[a["source"]] = kbps
        if k == "cancel" and (l := [b for b in B if "@" in b]):
            b = R.choice(l)
            if good(do("budgets", {"source": b, "budgets": [{"site": 0, "withdraw": True}]})): del B[b]
        if k == "reading" and good(do("link-readings", {"source": src, "sequence": n[0] if R.random() < .5 else 0, "valid_s": 3000, "readings": [{"site": 0, "uplink_kbps": kbps}]})): B["r" + src] = kbps
        if k == "over":
            o = R.choice([{"priority": "premium"}, {"revoked": True}, {"stopped": True}])
            if do(f"sites/0/priorities/{v}", o, "PUT"): O[v] = next(iter(o))
        if k == "clear" and do(f"sites/0/priorities/{v}", None, "DELETE"): O.pop(v, 0)
        if k == "ports" and good(do("ports", {"site": "0", "allow_removal": True, "table": f"viewer,port\n100,p{n[0]}\n"})): P[0] = f"p{n[0]}"
        if k == "apply":
            cfg = c.api("config"); u = R.randrange(60, 200); cfg["sites"][0]["uplink_kbps"] = u*1000; cfg["channels"][2]["name"] = f"n{u}"
            if do("config", {"config": cfg}, "PUT"): U[0] = u
        if k == "rotate" and do("ticket-keys", {}): ticket()
        if k == "retire" and do(f"ticket-keys/{(i := R.choice(c.api('ticket-keys')['ids']))}", None, "DELETE") and i in K: K[i][1] = False
        if k == "grant" and (a := do("tokens", {"name": f"t{n[0]}", "role": "read_only"})): live[f"t{n[0]}"] = a["token"]
        if k == "revoke" and live and do(f"tokens/{(t := R.choice(sorted(live)))}", None, "DELETE"): dead[t] = live.pop(t)
        if k == "backup": backup()
    def joins(t):
        st, a = call(c.address(f"a{own[0]}"), "tune", t, {"channel": 1, "device": "tv", "bandwidth_kbps": 9000})
        if st == 200: call(c.address(f"a{own[0]}"), "leave", t, {})
        return a.get("outcome") == "admitted"
    def diffs():
        got = {"B": {("r" if b.get("link_reading") else "") + b["source"].replace("reading ", ""): b.get("least_kbps") for b in c.api("budgets").get("budgets", [])},
          "O": {o["viewer"]: "stopped" if o.get("stopped") else "revoked" if o.get("revoked") else "priority" for o in c.api("sites/0/priorities").get("overrides", [])},
          "P": P[0] if P[0] is None or P[0] in str(x := c.ask("sites/0/ports")) else x, "U": c.api("config")["sites"][0]["uplink_kbps"]//1000, "K": {k: joins(t) for k, (t, _) in K.items()},
          "kbps": c.site()["budget_kbps"], "dead": [t for t, k in dead.items() if c.ask("whoami", token=k)[0] != 401], "agent": c.api("sites/0")["agent"],
          "ch": [(c.place(p.id) or {}).get("channel") for p in ps]}
        want = {"B": B, "O": O, "P": P[0], "U": U[0], "K": {k: w for k, (_, w) in K.items()}, "dead": [], "agent": c.address(f"a{own[0]}"), "ch": chans,
          "kbps": min([U[0]*1000] + [v for s, v in B.items() if not s.endswith(time.strftime("%H:%M:%SZ", time.gmtime(int(T0+5000))))])}
        return {k: (want[k], got[k]) for k in want if want[k] != got[k]}
    def check(when):
        if not within(12, lambda: not diffs(), 1): bad.append((when, diffs())); say("DIFF", bad[-1])
    def move():
        own[0] = o = 1 - own[0]; a, f = f"a{o}", f"f{o}"; say("MOVE to", a)
        if a in c.nodes: c.kill(a, gently=True)
        if f not in c.nodes: c.start(f)
        c._roles[a] = "take_over"; c.start(a); c._roles[a] = "any"
        until("moved", lambda: c.api("sites/0")["agent"] == c.address(a)); time.sleep(4); check("move")
    SITE = "budget withdraw plan cancel reading over clear rotate retire"
    ticket(); backup(); rounds = 0; chans = [1, 2]
    while time.time() - T0 < SECS and not bad:
        for _ in range(R.randrange(3, 12)): op()
        if N > 1: c.kill("c2"); say("c2 down"); time.sleep(2)
        if R.random() < .4: move()
        chans[0] = R.randrange(1, 4); ps[0].join(chans[0])
        for _ in range(R.randrange(3, 12)): op()
        time.sleep(2); check("before"); a, f = f"a{own[0]}", f"f{own[0]}"
        if bad: break
        how = None if N > 1 else R.choice([[R.choice(backups), "--trust-retired-keys"], [backups[-1], "--trust-retired-keys"], ["--network", "first.yaml", "--shards", 2]])
        late = R.choice([[], [a], [a, f], [f], "pause"]); say("LOSS", how, late)
        c.signal(a, signal.SIGSTOP) if late == "pause" else None
        c.wipe(*c.controllers[:2]) if late != "pause" else c.wipe(*c.controllers[:2])
        if late != "pause": c.kill(*late)
        if how: tiercast("restore", *how, *c._folders("c0")); c.start("c0")
        else:
            c.start(*c.controllers); time.sleep(10); until("recovered", lambda: cli("cluster", "recover", "--accept-loss", "--wait", "15s", quiet=True)[0] == 0, 90, 1)
        c.await_controllers()
        if late:
            time.sleep(2)
            for _ in range(R.randrange(0, 6)): op(SITE)
            if R.random() < .5:
                backup()
                if N == 1 and R.random() < .5: say("LOSS again"); c.restore(backups[-1], "--trust-retired-keys")
            c.signal(a, signal.SIGCONT) if late == "pause" else c.start(*late)
        within(18, lambda: c.site()["condition"] == "ok") or (diagnose(c), need(False, "stuck")); time.sleep(3); check("after"); ticket(); rounds += 1
    if bad: sh(f"mkdir -p {HERE}/out/logs{SEED}; cp *.log {HERE}/out/logs{SEED}"); cli("audit")
    return bool(bad), f"{rounds} losses, {n[0]} ops: {bad}"
HERE = Path(__file__).resolve().parent
main(case)
