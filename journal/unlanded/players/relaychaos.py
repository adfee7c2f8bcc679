"""Phones (TS, HLS; valid, expired, retired and renewed tickets) and boxes (zapping, moving between ports) under faults of relays, forwarder and agents."""
from plib import *
import random, collections
R = random.Random(opt("--seed", 1))
class Phone(Flow):
    def __init__(self, v, t, ch, hls):
        self.v, self.t, self.ch, self.hls, self.got, self.errors, self.gen = v, t, ch, hls, [], [], 0; background(self.run)
    def set(self, ch, t=None): self.ch, self.t = ch, t or self.t; self.gen += 1
    def ask(self, p):
        st, b = get(p, 5)
        if st != 200: self.errors.append((round(now() - T0, 1), st, b[:50]))
        return b if st == 200 else None
    def run(self):
        while True:
            g, ch, t = self.gen, self.ch, self.t; time.sleep(.3)
            if not ch: continue
            with suppress(OSError, http.client.HTTPException):
                if not self.hls:
                    s = Ts(t, ch); s.got = self.got; at = now()
                    while s.open and g == self.gen: time.sleep(.05)
                    s.close()
                    if s.status not in (0, 200): self.errors.append((round(now() - T0, 1), s.status, str(s)))
                elif self.ask(f"/channels/{ch}.m3u8?ticket={t}"):
                    last = -1
                    while g == self.gen:
                        with suppress(OSError, http.client.HTTPException):
                            for l in (self.ask(f"/channels/{ch}/live.m3u8?ticket={t}") or b"").decode().splitlines():
                                if l[0] != "#" and int(l.split(".")[0]) > last:
                                    last = int(l.split(".")[0]); n = len(self.ask(f"/channels/{ch}/{l}") or b""); self.got.append((now(), n))
                        time.sleep(1)
def case():
    line = {1: 1, 2: 2, 3: 3}; prio = dict.fromkeys(line, "standard")
    rows = lambda: "\n".join(f"{v},line{l},tv,{prio[v]},24" for v, l in line.items())
    c = bridged(rows=rows(), lines=4, agents=2, proxied=True); feed(); tracked(c); c.up(); relay(c); await_relay(); relay(c, "r2")
    def refeed():
        while True: time.sleep(max(0, 300 - (now() - fed) % 300)); feed(); time.sleep(5)
    fed = os.stat("c0.log").st_atime; background(refeed)
    short = lambda v: "tc1." + tiercast("ticket", v, "--site", 0, "--for", "20s").split("tc1.")[1].split()[0]
    P = {v: Phone(v, c.ticket(v), 1 + v % 3, v % 2) for v in (50, 51)}
    time.sleep(3); tiercast("access", "rotate-ticket-key"); time.sleep(3)
    P |= {v: Phone(v, short(v), 1 + v % 3, v % 2) for v in (52, 53)}
    P |= {v: Phone(v, c.ticket(v), 1 + v % 3, v % 2) for v in range(54, 60)}
    B = {l: (l, Box(l, l)) for l in (1, 2, 3)}; pp = {v: "standard" for v in P}
    time.sleep(5); say(sh(f"{LAUNCHER} access retire-ticket-key 1 2>&1", False)); time.sleep(15)
    counts = collections.Counter()
    def act():
        for v in R.sample(range(54, 60), 3):
            k = R.choice(["zap", "zap", "off", "renew"])
            if k == "renew":
                with suppress(Exception): p = R.choice(["basic", "premium"]); t = c.ticket(v, p); pp[v] = p; P[v].set(P[v].ch, t)
            else: P[v].set(R.randint(1, 3) if k == "zap" else 0)
        v = R.choice(list(line)); k = R.choice(["zap", "move", "swap", "prio", "prio"]); l = line[v]; counts["box " + k] += 1; say("box", v, k)
        if k == "zap": B[l][1].close(); ch = R.randint(1, 3); B[l] = ch, Box(l, ch)
        if k == "move": n = ({1, 2, 3, 4} - set(B)).pop(); ch, b = B.pop(l); b.close(); B[n] = ch, Box(n, ch); line[v] = n
        if k == "swap": w = v % 3 + 1; line[v], line[w] = line[w], line[v]
        if k == "prio": prio[v] = R.choice([p for p in ("basic", "standard", "premium") if p != prio[v]])
        ports(rows())
    def serving(): return [l for l in log("f0").splitlines() if "serves the boxes" in l][-1].split("relay ")[1][:2]
    def kill(*ns, **kw): c.kill(*[n for n in ns if n in c.nodes], **kw)
    def fault():
        k = R.choice("relay relay relays rpause rpause fwd fpause machine machine agent apause agents cut".split()); d = R.choice([.3, 1, 2, 4]); r = serving(); say(k, d); counts[k] += 1
        o = "a1" if within(0, lambda: c.owns_site("a1")) else "a0"
        def pause(n):
            if n in c.nodes: c.signal(n, signal.SIGSTOP); time.sleep(d); c.signal(n, signal.SIGCONT)
        if k == "relay": kill(r, gently=R.random() < .3)
        if k == "relays": kill("r1", "r2")
        if k == "rpause": pause(r)
        if k == "fwd": kill("f0")
        if k == "fpause": pause("f0")
        if k == "machine": time.sleep(1.5); kill("f0", "r1", "r2")
        if k == "agent": kill(o, gently=R.random() < .3)
        if k == "agents": kill("a0", "a1")
        if k == "apause": pause(o)
        if k == "cut": c.block(c.agents, ["c0"]); c.block(["c0"], c.agents)
        time.sleep(d / 2)
    def off():
        bad = {}
        for v, ch, f, pr in [(v, p.ch, p, pp[v]) for v, p in P.items()] + [(v, *B[l], prio[v]) for v, l in line.items()]:
            st, a = c.ask(f"viewers/{v}?site=0"); h = a.get("place") or {}; has = h.get("priority") or a.get("priority")
            if h.get("channel", 0) != ch or ch and (f.kbps(4) < 450 or has != pr): bad[v] = ch, pr, h.get("channel"), h.get("kbps"), has, f.kbps(4), getattr(f, "errors", [])[-2:]
        return bad
    need(within(20, lambda: not off()), str(off())); wrong = []; rounds = 0; end = now() + opt("--seconds", 500)
    while now() < end:
        rounds += 1
        for _ in range(R.randint(1, 2)): act(); time.sleep(R.choice([0, .5, 2])); fault()
        if R.random() < .5: act()
        c.heal(c.agents, ["c0"]); c.heal(["c0"], c.agents); c.start(*[n for n in ("f0", "a0", "a1") if n not in c.nodes])
        for r in "r1", "r2":
            if r not in c.nodes or c.nodes[r].poll() is not None: relay(c, r)
        t = now(); time.sleep(8); ok = within(50, lambda: not off(), 1); say("round", rounds, "settled" if ok else f"WRONG {off()}", round(now() - t))
        if not ok: wrong.append(rounds); sh(f"mkdir -p {HERE}/logs/rc{opt('--seed', 1)}; cp *.log {HERE}/logs/rc{opt('--seed', 1)}")
    for v, p in P.items(): say(v, [e for e in p.errors if e[1] in (403, 409)][:4])
    return bool(wrong), f"{rounds} rounds, {dict(counts)}, wrong {wrong}"
main(case)
