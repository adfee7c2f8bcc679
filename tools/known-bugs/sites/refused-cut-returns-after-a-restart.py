"""The uplink dips for a second while the forwarder's disk hangs. Then the site is cut off.

The forwarder gives its disk up, refuses the cut, and is later restarted. The site must keep its assignments.
With --control, the uplink does not dip."""
import time
from pathlib import Path

from rig.cluster import Cluster, network
from rig.deliveries import Deliveries
from rig.script import CONTROL, LAUNCHER, main, need, sh, until

HANGING_DISK = r"""
#include <sys/syscall.h>
#include <unistd.h>
static int sync_by(long call, int fd) { while (!access("disk-hangs", F_OK)) usleep(2000); return syscall(call, fd); }
int fdatasync(int fd) { return sync_by(SYS_fdatasync, fd); }
int fsync(int fd) { return sync_by(SYS_fsync, fd); }
"""


def case() -> tuple[bool, str]:
    Path("disk.c").write_text(HANGING_DISK)
    sh("gcc -shared -fPIC disk.c -o disk.so")
    cluster = Cluster(network(3))
    cluster.launchers["f0"] = ["env", f"LD_PRELOAD={Path.cwd()}/disk.so", LAUNCHER]
    cluster.up()
    deliveries = Deliveries()
    players = [cluster.player(n).join(n) for n in (1, 2, 3)]
    until("all have the top tier", lambda: all(player.kbps == 7800 for player in players))
    time.sleep(3)
    before = dict(deliveries.groups)

    Path("disk-hangs").touch()
    deliveries.link_reads(90_000 if CONTROL else 2000)
    time.sleep(1)
    deliveries.link_reads(100_000)
    cluster.kill("c0")
    time.sleep(12)
    need(deliveries.groups == before, "the forwarder did not refuse the cut")

    cluster.kill("f0")
    Path("disk-hangs").unlink()
    shown = len(deliveries.all("delivery"))
    cluster.start("f0")
    until("the forwarder is back", lambda: len(deliveries.all("delivery")) > shown)
    time.sleep(6)
    told = [player.kbps for player in players]
    return deliveries.groups != before, f"the cut-off site had {before}, and now has {deliveries.groups}; the viewers were told {told}"


main(case)
