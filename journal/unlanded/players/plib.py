"""Shared by this folder's scripts. Run each as: iso CORES python3 -B SCRIPT LAUNCHER [--control]"""
import os, sys, time, json, socket, signal, http.client, glob
sys.path.insert(0, "/srv/team/w/players/tools")
os.environ["TMPDIR"] = "/dev/shm"
from pathlib import Path
from rig.script import *
from rig.cluster import *
from rig.players import *
from rig import multicast, video
HERE = Path(__file__).resolve().parent
T0 = time.time()
def say(*a): print(f"[{time.time()-T0:6.1f}]", *a, flush=True)
def opt(name, default):
    return type(default)(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default
def faked(file):
    """A launcher whose wall clock is offset by what the file says."""
    if not os.path.exists(file): Path(file).write_text("+0")
    return ["env", "LD_PRELOAD=" + glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME_DONT_FAKE_MONOTONIC=1",
            "FAKETIME_FORCE_MONOTONIC_FIX=0", "FAKETIME_CACHE_DURATION=1", "FAKETIME_TIMESTAMP_FILE=" + os.path.abspath(file)]

def bridged(settings=None, rows="1,line1,,,", lines=2, **kw):
    sh(f"""sysctl -qw net.ipv4.conf.all.accept_local=1 net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0
        ip link add core type bridge mcast_igmp_version 3 mcast_query_response_interval 10
        ip link set core up type bridge mcast_querier 1
        ip link add feed-in master core up type veth peer name feed
        ip link add down0 master core up type veth peer name up0
        bridge link set dev down0 mcast_flood off fastleave on
        ip addr add 192.0.2.1 dev feed; ip link set feed up
        ip link add br0 up type bridge mcast_igmp_version 3 mcast_hash_max 65536
        ip link set up0 master br0 up
        for n in $(seq {lines}); do ip link add line$n master br0 up type veth peer name tv$n; ip link set tv$n up; ip addr add 192.0.2.1$n dev tv$n; done""")
    ports(rows)
    settings = settings or net()
    Path("channels.csv").write_text("number,address\n" + "".join(f"{c['number']},239.9.0.{c['number']}:5000\n" for c in settings["channels"]))
    c = Cluster(settings, **kw)
    c.flags["f0"] = ["--bridge", "br0", "--uplink", "up0", "--ports", os.path.abspath("ports.csv")]
    for r in "r1", "r2": tiercast("keys", "enrol", "keys", "relay", r, "--sites", 0)
    return c
def ports(rows):
    Path("ports.new").write_text("viewer,port,igmp_device,priority,line_mbps\n" + rows + "\n"); os.rename("ports.new", "ports.csv")
def net(channels=3):
    s = network(channels, {500: 3.8, 1100: 4.3})
    for c in s["channels"]:
        for t in c["tiers"]: t["scores"]["phone"] = t["scores"]["tv"]
    return s
def feed(channels=3, seconds=240):
    import pickle
    cache = Path("/tmp/players-clips.pickle")
    if not cache.exists():
        clips = [video.encode(f"{k}.ts", "", size, k, 300) for size, k in (("160x90", 200), ("320x180", 600))]
        tmp = Path(f"{cache}.{time.time()}"); tmp.write_bytes(pickle.dumps(clips)); tmp.rename(cache)
    clips = pickle.loads(cache.read_bytes())
    multicast.play(*[[(t, group(ch, n + 1), d) for t, _, d in clip] for ch in range(1, channels + 1) for n, clip in enumerate(clips)])
def relay(c, name="r1"):
    c.nodes[name] = spawn(name, *c.launchers.get(name, [LAUNCHER]), "relay", "--keys", f"keys/{name}", "--bridge", "br0", "--uplink", "up0",
                          "--channels", "channels.csv", "--http", "0.0.0.0:8443", "--plain-http")
def await_relay(): until("a relay serves", lambda: get("/")[0] == 404)
def get(path, timeout=12):
    link = http.client.HTTPConnection("127.0.0.1:8443", timeout=timeout)
    try:
        link.request("GET", path); a = link.getresponse(); return a.status, a.read()
    finally: link.close()
class Flow:
    def kbps(self, s=2): return round(sum(n for t, n in list(self.got) if t > now() - s) / 125 / s)
class Ts(Flow):
    """A phone that reads a channel as TS."""
    def __init__(self, ticket, channel, more=""):
        self.s = socket.create_connection(("127.0.0.1", 8443)); self.got = []; self.head = b""; self.open = True
        self.s.sendall(f"GET /channels/{channel}.ts?ticket={ticket}{more} HTTP/1.1\r\nHost: x\r\n\r\n".encode())
        background(self.read)
    def read(self):
        try:
            while d := self.s.recv(65536):
                self.head = (self.head + d)[:600]; self.got.append((now(), len(d)))
        except OSError: pass
        self.open = False
    @property
    def status(self): return int(self.head[9:12] or 0)
    def __str__(self): return f"TS {self.status} open={self.open} {self.kbps()} kbit/s" + ("" if self.status in (0, 200) else " " + self.head.split(b"\r\n\r\n")[-1].decode().strip())
    def close(self):
        try: self.s.shutdown(2)
        except OSError: pass
        self.s.close()
class Box(Flow):
    """An IGMP box on a line, by the kernel's own IGMP."""
    def __init__(self, line, channel):
        self.s = socket.socket(type=socket.SOCK_DGRAM); self.got = []
        self.s.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1); self.s.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, f"tv{line}".encode())
        self.s.bind((f"239.9.0.{channel}", 5000))
        self.m = socket.inet_aton(f"239.9.0.{channel}") + socket.inet_aton(f"192.0.2.1{line}")
        self.s.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, self.m); background(self.read)
    def read(self):
        while True:
            n = len(self.s.recv(65536)); self.got.append((now(), n))
    def close(self): self.s.setsockopt(socket.IPPROTO_IP, socket.IP_DROP_MEMBERSHIP, self.m)
    def __str__(self): return f"box {self.kbps()} kbit/s"
def held(c, viewer):
    p = c.place(viewer); return p and (p.get("channel"), p.get("kbps"))

def home():
    """A host 10.9.0.2 in a network namespace of its own, behind the interface `wifi` (10.9.0.1). Returns the prefix that runs a command there."""
    p = spawn("home", "unshare", "--net", "sleep", "1400"); time.sleep(.5); inside = ["nsenter", "-t", str(p.pid), "-n"]
    sh(f"""ip link add wifi type veth peer name eth0 netns {p.pid}; ip addr add 10.9.0.1/24 dev wifi; ip link set wifi up
        {' '.join(inside)} sh -c 'ip link set lo up; ip addr add 10.9.0.2/24 dev eth0; ip link set eth0 up'""")
    return inside
def tracked(c):
    """The rig's proxies count blocks, so only what was blocked may be healed. Afterwards c.heal(...) heals just that."""
    block, heal, done = c.block, c.heal, []
    def b(*a): done.append(a); block(*a)
    def h(*_):
        while done: heal(*done.pop())
    c.block, c.heal = b, h
