"""A script's arguments, folder, child processes and verdict."""
import http.client
import multiprocessing
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NoReturn, Optional, TypeVar

if len(sys.argv) < 2:
    sys.exit(f"usage: {sys.argv[0]} LAUNCHER [--control]")

ROOT = Path(__file__).resolve().parents[2]
LAUNCHER = os.path.abspath(sys.argv[1])
CONTROL = "--control" in sys.argv
RIGHT, WRONG, NOT_SET_UP = range(3)

T = TypeVar("T")
now = time.time
_children: list["subprocess.Popen[bytes]"] = []


class SetUpFailed(Exception):
    pass


def main(case: Callable[[], tuple[bool, str]]) -> NoReturn:
    """Runs `case` in an empty folder. It returns whether the product was wrong, and what it saw."""
    folder = tempfile.mkdtemp(prefix="tiercast-")
    os.chdir(folder)
    os.environ["TIERCAST_CLUSTER"] = f"{folder}/keys/cluster.json"
    os.environ.setdefault("TIERCAST_JAVA_OPTS", "-XX:TieredStopAtLevel=1 -Dtiercast.noRehearsals=true")
    multiprocessing.set_start_method("fork")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(NOT_SET_UP))
    try:
        sh("ip link set lo up")
        wrong, seen = case()
        status, line = (WRONG, f"BUG: {seen}") if wrong else (RIGHT, f"OK: {seen}")
    except Exception as error:
        for left in sorted(Path(folder).glob("*.log")):
            print(f"The end of {left.name}:", *left.read_text(errors="replace").splitlines()[-15:], sep="\n  ", flush=True)
        traceback.print_exc()
        status, line = NOT_SET_UP, f"SET-UP FAILED: {error}"
    finally:
        for worker in multiprocessing.active_children():
            worker.kill()
        for child in _children:
            send(child, signal.SIGKILL)
            child.wait()
        if os.environ.get("KEEP"):
            print("Kept", folder)
        else:
            shutil.rmtree(folder, ignore_errors=True)
    print(line, flush=True)
    os._exit(status)


def need(found: Optional[T], complaint: str) -> T:
    if not found:
        raise SetUpFailed(complaint)
    return found


def within(seconds: float, test: Callable[[], Optional[T]], every_s: float = 0.1) -> Optional[T]:
    """The test's first true result, if it comes in time. A node that does not answer counts as false."""
    end = now() + seconds
    while True:
        with suppress(OSError, KeyError, SetUpFailed, http.client.HTTPException):
            if found := test():
                return found
        if now() >= end:
            return None
        time.sleep(every_s)


def until(what: str, test: Callable[[], Optional[T]], seconds: float = 90, every_s: float = 0.1) -> T:
    """Waits for a step of the set-up."""
    return need(within(seconds, test, every_s), f"timed out waiting until {what}")


def sh(script: str, check: bool = True) -> str:
    done = subprocess.run(["bash", "-ec", script], capture_output=True, text=True)
    need(not (check and done.returncode), f"{script}: {done.stderr.strip()}")
    return done.stdout


def tiercast(*arguments: object) -> str:
    done = subprocess.run([LAUNCHER, *map(str, arguments)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    need(done.returncode == 0, f"tiercast {arguments[0]}: {done.stdout.strip()[-400:]}")
    return done.stdout


def spawn(name: str, *command: object, **environment: str) -> "subprocess.Popen[bytes]":
    """Its output goes to `log(name)`, and it ends with the script."""
    with open(f"{name}.log", "ab") as out:
        _children.append(subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=out, stderr=out,
                                          env={**os.environ, **environment}, start_new_session=True))
    return _children[-1]


def send(child: "subprocess.Popen[bytes]", how: int) -> None:
    """Signals a spawned program, and those that it has started."""
    if child.poll() is None:
        os.killpg(child.pid, how)


def log(name: str) -> str:
    return Path(f"{name}.log").read_text()


def background(work: Callable[..., object], *arguments: object) -> None:
    threading.Thread(target=work, args=arguments, daemon=True).start()


def fork(work: Callable[[], object]) -> None:
    """For work that must keep time."""
    multiprocessing.Process(target=work, daemon=True).start()
