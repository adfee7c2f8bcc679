"""Random operator's changes, backups, restores and recoveries. What every site had heard must be as before."""
from fleet import *
import random, copy
SEED, N, SECS = int(sys.argv[2]), int(sys.argv[3]), int(sys.argv[4])
R = random.Random(SEED)
def case():
    net = network(3, sites=2); first = copy.deepcopy(net)
    for s in net["sites"]: s["region"] = "r%d" % s["site"]
    Path("first.yaml").write_text(json.dumps(net))
    c = Fleet(net, N, (0, 1)).up()
    players = [c.player(10*s+v, s, p).join(v) for s in (0,1) for v, p in ((1,"basic"),(2,"critical"))]
    backups, revoked, tokens, n, bad = [], {}, {}, [0], []
    def do(path, body=None, method=""):
        st, a = c.ask(path, body, method); say("  ", method, path, json.dumps(body), st, str(a)[:150] if st != 200 else [x.get("state") for x in a.get("sites", [])] if isinstance(a.get("sites"), list) else a.get("state", a.get("ids",""))); return a
    def op():
        n[0] += 1; s = R.choice((0,1)); k = R.choice("budget budget withdraw plan plan cancel reading over over clear ports apply apply rollback disable enable rule unrule rotate retire grant revoke backup backup".split())
        fig = R.choice([{"kbps": R.randrange(30, 60)*1000}, {"share": R.randrange(40, 90)/100}]); src = R.choice("xy")
        if k == "budget": do("budgets", {"source": src, "expires_in_s": R.choice([0, 3000]), "budgets": [{"site": s, **fig}]})
        if k == "withdraw": do("budgets", {"source": src, "budgets": [{"site": s, "withdraw": True}]})
        if k == "plan": do("budgets", {"source": src, "note": "n", "expires_in_s": R.choice([0, 3000]), "starts_wall_ms": int(time.time()+R.choice([1, 2, 5000]))*1000, "budgets": [{"site": s, **fig}]})
        if k == "cancel":
            l = [b for b in c.api("budgets").get("budgets", []) if "@" in b["source"]]
            if l: b = R.choice(l); do("budgets", {"source": b["source"], "budgets": [{"sites": b["sites"], "withdraw": True}]})
        if k == "reading": do("link-readings", {"source": src, "valid_s": 3000, "readings": [{"site": s, "uplink_kbps": R.randrange(50, 90)*1000}]})
        if k == "over": do(f"sites/{s}/priorities/{10*s+R.randrange(2,5)}", R.choice([{"priority": "premium"}, {"revoked": True}]), "PUT") if R.random() < .7 else do(f"sites/{s}/priorities/{10*s+R.randrange(3,5)}", {"stopped": True}, "PUT")
        if k == "clear": do(f"sites/{s}/priorities/{10*s+R.randrange(2,5)}", None, "DELETE")
        if k == "ports": do("ports", {"site": str(s), "allow_removal": True, "table": "viewer,port\n" + "".join(f"{100+v},p{n[0]}x{v}\n" for v in range(R.randrange(1,4)))})
        if k == "apply":
            w = R.randrange(5)
            if w == 0: net["sites"][s]["uplink_mbps"] = R.choice([50, 80, 100, 200])
            if w == 1: net["sites"][s]["tv_share"] = R.choice([.8, .9, 1])
            if w == 2: net["channels"][2]["name"] = f"n{n[0]}"
            if w == 3: net["packages"] = {f"p{n[0]}": [1, 2]}
            if w == 4: net["sites"][s]["name"] = f"s{n[0]}"
            r = cli("config", "apply", save(net), quiet=True); say("   apply", w, s, r[0], r[1][-110:].replace("\n", " "))
        if k == "rollback": r = cli("config", "rollback", quiet=True); say("   rollback", r[0], r[1][-110:].replace("\n", " "))
        if k == "disable": do(f"disabled-tiers/{R.randrange(1,3)}/3000", {}, "PUT")
        if k == "enable": do(f"disabled-tiers/{R.randrange(1,3)}/3000", None, "DELETE")
        if k == "rule": do(f"channel-rules/3", {"priority": "premium", "reserve_kbps": R.choice([0, 2000]), "region": R.choice(["", "r0"])}, "PUT")
        if k == "unrule": do(f"channel-rules/3", None, "DELETE")
        if k == "rotate": do("ticket-keys", {})
        if k == "retire": do(f"ticket-keys/{R.choice(c.api('ticket-keys')['ids'])}", None, "DELETE")
        if k == "grant": tokens[f"t{n[0]}"] = do("tokens", {"name": f"t{n[0]}", "role": "read_only"}).get("token")
        if k == "revoke" and tokens:
            t = R.choice(sorted(tokens))
            if "error" not in do(f"tokens/{t}", None, "DELETE"): revoked[t] = tokens.pop(t)
        if k == "backup": tiercast("backup", f"b{n[0]}.json"); backups.append(f"b{n[0]}.json"); say("   backup", backups[-1])
    def snap():
        d = {"config": {k: v for k, v in c.api("config").items() if k != "version"}}
        d.update({"cfg " + k: v for k, v in d.pop("config").items()})
        for s in 0, 1:
            d[f"budgets{s}"] = sorted(json.dumps(b) for b in c.api(f"budgets?sites={s}").get("budgets", []))
            d[f"over{s}"] = c.api(f"sites/{s}/priorities")
            d[f"ports{s}"] = c.ask(f"sites/{s}/ports")[1].get("rows")
            d[f"site{s}"] = {k: v for k, v in c.site(s).items() if k in ("budget_kbps", "viewers", "parked", "normal_kbps")}
        d["prio"] = [c.ask(f"viewers/{p.id}")[1].get("place", {}).get("priority") for p in players]
        d["revoked"] = {t: c.ask("whoami", token=k)[0] for t, k in revoked.items()}
        return d
    tiercast("backup", "b0.json"); backups.append("b0.json"); rounds = 0
    while time.time() - T0 < SECS:
        for _ in range(R.randrange(3, 16)): op()
        time.sleep(4); before = snap(); keys = c.api("ticket-keys")["ids"]; marks = [len(p.assignments) for p in players]; had = [p.kbps for p in players]
        how = R.choice([[R.choice(backups)], [backups[-1]], ["--network", "first.yaml", "--shards", R.choice([2,3])]] + [None]*4*(N > 1))
        if how and len(how) == 1: how.append("--trust-retired-keys")
        late = R.choice([[], [], ["a1"], ["a0", "f0"], ["a0", "a1"], ["a0", "f0", "a1", "f1"]])
        say("LOSS", how, "late", late); c.kill(*late)
        c.restore(*how) if how else c.recover()
        if late:
            time.sleep(2)
            if R.random() < .4: n[0] += 1; tiercast("backup", f"b{n[0]}.json"); backups.append(f"b{n[0]}.json"); say("   backup while unreported", backups[-1])
            c.start(*late)
        c.served(seconds=40); time.sleep(4); after = snap(); rounds += 1
        if after != before: time.sleep(5); after = snap()
        for k in set(before) | set(after):
            if before.get(k) != after.get(k): bad.append(k); say("DIFF", k, "\n  was", before.get(k), "\n  now", after.get(k))
        k2 = c.api("ticket-keys")["ids"]
        if [k for k in k2 if k <= max(keys)] != keys: bad.append("keys"); say("DIFF keys", keys, k2)
        for p, m, h in zip(players, marks, had):
            if any((a.get("kbps") or 0) < h for a in p.assignments[m:]): say("DIFF lowered", p.id, h, p.assignments[m:])
    return bool(bad), f"{rounds} losses, {n[0]} ops: {bad}"
main(case)
