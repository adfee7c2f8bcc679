"""Real link monitors on shaped veths, and nodes that change release."""
import json
import os
import signal
import subprocess
import time
from pathlib import Path
from sitelib import ADMITTED, ladder, must, sh

os.environ.setdefault("TIERCAST_JAVA_OPTS", "-XX:TieredStopAtLevel=1")


def network(**site):
    return {"sites": [{"site": 0, "uplink_mbps": 100, **site}], "channels": [ladder(n) for n in (1, 2, 3, 4)]}


def shape(name, mbit):
    sh(f"tc qdisc replace dev {name}0 root tbf rate {mbit}mbit burst 64k latency 50ms")


def add_monitor(cluster, name, mbit):
    cluster.run("keys", "enrol", "keys", "monitor", name, "--sites", "0")
    sh(f"ip link add {name}0 type veth peer name {name}1 && ip link set {name}0 up && ip link set {name}1 up")
    shape(name, mbit)
    cluster.commands[name] = ["monitor", "--keys", f"keys/{name}", "--interface", f"{name}0/out", "--forwarder", f"127.0.0.1:{cluster.forwarder_port}"]
    cluster.start(name)


def withdraw(cluster, name):
    done = cluster.run("monitor", "--keys", f"keys/{name}", "--forwarder", f"127.0.0.1:{cluster.forwarder_port}", "--withdraw", check=False)
    print(f"monitor --withdraw: exit {done.returncode}: {(done.stdout + done.stderr).strip()[-200:]}", flush=True)
    return done.returncode


def budget(cluster):
    return cluster.try_api("/v1/sites/0").get("summary", {}).get("budget_kbps", 0)


def set_share(cluster, share):
    (cluster.folder / "next.yaml").write_text(json.dumps(network(tv_share=share)))
    cluster.run("config", "apply", "next.yaml", "--allow-parking")


def restart(cluster, *names, launcher=None, how=signal.SIGTERM, settle=4):
    if launcher:
        cluster.launcher = str(Path(launcher).resolve())
    for name in names:
        cluster.kill(name, how)
        cluster.start(name)
        time.sleep(settle)


def audience(cluster):
    viewers = [cluster.viewer(n, 0) for n in (1, 2, 3)]
    for viewer in viewers:
        must("a join", lambda: (viewer.tune(viewer.id) or (0,))[0] == ADMITTED, 15)
    return viewers


def hangable(cluster, name):
    """Call it before the node starts. Returns a function that makes the node's syncs wait, or lets them go on."""
    shim = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void hold(void) { const char *flag = getenv("HUNG_WHILE"); while (flag && !access(flag, F_OK)) usleep(2000); }
int fdatasync(int fd) { hold(); return syscall(SYS_fdatasync, fd); }
int fsync(int fd) { hold(); return syscall(SYS_fsync, fd); }
"""
    library, flag = cluster.folder / "hang.so", cluster.folder / f"{name}.hung"
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=shim, text=True, check=True)
    cluster.env[name] = {"LD_PRELOAD": str(library), "HUNG_WHILE": str(flag)}
    return lambda hung: flag.touch() if hung else flag.unlink(missing_ok=True)
