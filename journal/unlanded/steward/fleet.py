"""The project's rig (copied to tools/), widened to several sites: site N has agent aN and forwarder fN."""
import sys, os, json, time, shutil, subprocess
from pathlib import Path
sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "tools"))
os.environ.setdefault("TMPDIR", "/dev/shm")
from rig.script import *
from rig.cluster import *
from rig.players import *
T0 = time.time()
def say(*a): print(f"[{time.time()-T0:5.1f}]", *a, flush=True)
def cli(*a, launcher=LAUNCHER, quiet=False):
    d = subprocess.run([launcher, *map(str, a)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=400)
    if not quiet: say("$", *a, f"-> {d.returncode}\n" + d.stdout.rstrip())
    return d.returncode, d.stdout
class Fleet(Cluster):
    def __init__(self, net, controllers=1, sites=(0,), launcher=LAUNCHER, shards=3, create=()):
        self.controllers = [f"c{n}" for n in range(controllers)]
        self.nodes, self.flags, self.launchers, self.hosts, self._host, self._links = {}, {}, {}, {}, "127.0.0.1", []
        self.sites, self.site_of, self._forwarders, self._roles = list(sites), {}, {}, {}
        def run(*a): r = cli(*a, launcher=launcher, quiet=True); need(r[0] == 0, r[1])
        self.run = run
        run("keys", "create", "keys", *create, *(f"--controller={self.address(n)}" for n in self.controllers))
        for s in sites: self.enrol(s, f"a{s}", f"f{s}")
        for n in self.controllers: run("init", *self._folders(n), "--shards", shards, "--network", save(net))
        self.everything = self.controllers + [f"{k}{s}" for s in sites for k in "fa"]
        self.launchers = {n: [launcher] for n in self.everything}
        self._token = json.loads(Path("keys/cluster.json").read_text())["token"]
        self._tls = ssl.create_default_context(cafile="keys/ca/ca.pem")
    def enrol(self, s, a, f, role="any"):
        self.site_of[a], self._forwarders[a], self._roles[a] = s, f, role
        for r, n in ("agent", a), ("forwarder", f):
            if not Path(f"keys/{n}").exists(): self.run("keys", "enrol", "keys", r, n, "--sites", s)
    def _arguments(self, name):
        args = super()._arguments(name)
        if name[0] == "a":
            y = json.loads(Path(f"{name}.yaml").read_text()); y["lanes"][0]["sites"] = str(self.site_of[name]); y.pop("plain_http")
            Path(f"{name}.yaml").write_text(json.dumps(y))
        return args
    def ask(self, path, body=None, method="", at="", token=""): return super().ask(path, body, method, at or self.controllers[0], token)
    def api(self, path, body=None, method="", at=""): return super().api(path, body, method, at or self.controllers[0])
    def up(self): self.start(*self.everything); self.served(); return self
    def site(self, s=0): return self.api(f"sites/{s}")["summary"]
    def served(self, *sites, seconds=90):
        self.await_controllers()
        for s in sites or self.sites:
            until(f"site {s} is served", lambda: self.site(s)["condition"] in ("ok", "recovering", "short", "parking"), seconds, .3)
    def player(self, v, s=0, priority="standard", **more):
        t = self.api("tickets", {"viewer": v, "site": str(s), "priority": priority, **more})["ticket"]
        return WebPlayer(v, t, [self.address(a) for a in self.site_of if self.site_of[a] == s])
    def restore(self, *how):
        self.wipe(*self.controllers)
        for n in self.controllers: tiercast("restore", *how, *self._folders(n))
        self.start(*self.controllers); self.await_controllers()
    def recover(self):
        self.wipe(*self.controllers[1:]); self.start(*self.controllers[1:]); time.sleep(6)
        until("recovered", lambda: cli("cluster", "recover", "--accept-loss", quiet=True)[0] == 0, 60, 1)
        self.await_controllers()
    def alarms(self): return [(a["name"], a.get("sites"), a["detail"]) for a in self.api("status").get("alarms", []) if a["name"] not in ("no_standby", "simulated")]
def diagnose(c):
    say(c.alarms(), c.site()["condition"], c.api("ticket-keys"), c.api("config")["version"]); say([(e["action"], e["detail"]) for e in c.api("audit")["entries"]][-5:])
    c.kill("a0"); say("served once the old agent has stopped:", within(8, lambda: c.site()["condition"] == "ok"))
