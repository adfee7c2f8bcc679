"""Machines for tests of installation, made of namespaces and joined by one switch. It needs root.

Each host sees this machine's root through an overlay in memory, so nothing that is done on a host changes this machine.
"""
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
PATH = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"

# The shell stays as process 1, and reaps orphans while it waits.
BOOT = """
    cd "$1"; mkdir upper work root
    mount -t overlay -o "lowerdir=$2,upperdir=upper,workdir=work" overlay root; cd root
    mount -t proc proc proc; mount --rbind /dev dev; mount --rbind /sys sys
    mount -t tmpfs tmpfs dev/shm; mount -t tmpfs tmpfs tmp; mount -t tmpfs -o mode=755 tmpfs run
    mkdir -p run/systemd/system run/lock run/old; pivot_root . run/old; cd /; umount -l /run/old
    hostname "$3"; ip link set lo up; echo booted
    while :; do sleep 3600; done
"""


def enter_own_namespaces() -> None:
    """Starts this program again in new namespaces, so that its hosts and mounts end with it."""
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    if os.getpid() != 1:
        os.execvp("unshare", ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", sys.executable, "-Bu", *sys.argv])


def built(pattern: str) -> Path:
    """The newest file in cli/target that matches, such as `*.deb`."""
    found = sorted((ROOT / "cli/target").glob(pattern), key=lambda file: file.stat().st_mtime)
    if not found:
        raise SystemExit(f"FAILED: cli/target has no {pattern}; run ./mvnw -DskipTests package")
    return found[-1]


def await_that(what: str, test: Callable[[], object], seconds: float = 120) -> None:
    deadline = time.monotonic() + seconds
    while not test():
        if time.monotonic() > deadline:
            raise SystemExit(f"FAILED: after {seconds} s it is still not true that {what}")
        time.sleep(0.1)


class Host:
    """`pid` is its process 1, and `enter` goes before a command that is to run on it."""

    def __init__(self, name: str, folder: Path, lower: str, own_processes: bool) -> None:
        self.name = name
        self.layers = f"{folder}/upper:{lower}"
        folder.mkdir()
        spaces = ["--mount", "--net", "--uts", *(["--pid"] if own_processes else [])]
        self._holder = subprocess.Popen(["unshare", *spaces, "--kill-child", "sh", "-ec", BOOT, "boot", str(folder), lower, name],
                                        stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True)
        assert self._holder.stdout is not None
        if self._holder.stdout.readline() != "booted\n":
            raise SystemExit(f"FAILED: the host {name} did not start")
        self.pid = int(subprocess.check_output(["pgrep", "--parent", str(self._holder.pid)]))
        self.enter = ["nsenter", f"--target={self.pid}", *spaces, "env", "-i", "--chdir=/root", f"PATH={PATH}", "HOME=/root"]

    def path(self, file: str) -> Path:
        """One of its files, as seen from outside."""
        return Path(f"/proc/{self.pid}/root{file}")

    def attempt(self, script: str) -> "subprocess.CompletedProcess[str]":
        return subprocess.run([*self.enter, "bash", "-eo", "pipefail", "-c", script], text=True, stdin=subprocess.DEVNULL,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=600)

    def run(self, script: str) -> str:
        done = self.attempt(script)
        if done.returncode != 0:
            raise SystemExit(f"FAILED with {done.returncode} on {self.name}: {script}\n{done.stdout}")
        return done.stdout

    def running_java(self) -> list[str]:
        """A line for each thread. One that has ended is listed by Linux until process 1 gets round to collecting it."""
        threads = self.attempt("for pid in $(pgrep java); do ps -L -o state=,pid=,comm= $pid || true; done").stdout
        return [thread for thread in threads.splitlines() if thread[0] not in "ZX"]

    def install(self, package: Path) -> None:
        shutil.copy(package, self.path("/tmp"))
        self.run(f"dpkg --install /tmp/{package.name}; rm /tmp/{package.name}")

    def power_off(self) -> None:
        self._holder.kill()
        self._holder.wait()
        os.waitpid(self.pid, 0)


class Hosts:
    """The hosts of one /16, which know each other by name. Call `enter_own_namespaces` first."""

    def __init__(self, addresses: dict[str, str]) -> None:
        assert os.getpid() == 1
        self.addresses = addresses
        self.running: dict[str, Host] = {}
        self._folder = Path(tempfile.gettempdir(), "tiercast-hosts")
        self._folder.mkdir(exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", self._folder], check=True)
        subprocess.run("ip link add lan up type bridge".split(), check=True)

    def image(self, package: Path, script: str = "") -> Host:
        """A stopped host with the package installed. Its copies share those files, which saves 180 MB for each."""
        host = self._boot("image", "/", own_processes=True)
        host.install(package)
        host.run(script)
        host.power_off()
        return host

    def start(self, name: str, image: Host | None = None, own_processes: bool = True) -> Host:
        """Only a host without a process namespace of its own can enter the others."""
        host = self._boot(name, image.layers if image else "/", own_processes)
        subprocess.run(f"ip link add to{len(self.running)} master lan up type veth peer name eth0 netns {host.pid}".split(), check=True)
        host.run(f"ip address add {self.addresses[name]}/16 dev eth0; ip link set eth0 up")
        self.running[name] = host
        return host

    def print_logs(self) -> None:
        for host in self.running.values():
            for log in sorted(host.path("/var/log").glob("tiercast*.log")):
                print(f"--- {host.name}: {log.name}", *log.read_text(errors="replace").splitlines()[-40:], sep="\n")

    def _boot(self, name: str, lower: str, own_processes: bool) -> Host:
        host = Host(name, self._folder / name, lower, own_processes)
        host.path("/etc/hosts").write_text(
            "127.0.0.1 localhost\n" + "".join(f"{address} {other}\n" for other, address in self.addresses.items()))
        host.run("rm -f /etc/resolv.conf; echo nameserver 127.0.0.1 >/etc/resolv.conf")
        shutil.copy(HERE / "systemctl.py", host.path("/usr/bin/systemctl"))
        return host
