#!/usr/bin/env python3
"""Runs the scripts that show open bugs, each in namespaces and on cores of its own. It needs root.

Every script is expected to fail. This exits with 1 if one that is no race has stopped showing its bug.
"""
import argparse
import os
import queue
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
RIGHT, STANDS, NOT_SET_UP = 0, 1, 2
CORES_EACH = 4
TRIES = 3
LIMIT_S = 300


def play(script: Path, launcher: Path, cores: str, log: Path) -> int:
    # Its own process namespace ends whatever the script leaves running.
    isolated = ["taskset", "-c", cores, "unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc",
                "sh", "-c", f'ip link set lo up && timeout -k 10 {LIMIT_S} "$@"', "-"]
    with log.open("w") as out:
        status = subprocess.run([*isolated, sys.executable, "-B", str(script), str(launcher)],
                                stdin=subprocess.DEVNULL, stdout=out, stderr=out).returncode
    # Python exits with 1 for an exception too.
    crashed = re.search(r"^\w+Error\b.*\s*\Z", log.read_text(errors="replace"), re.MULTILINE)
    return NOT_SET_UP if crashed else status


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("launcher", type=Path, help="such as cli/target/tiercast/bin/tiercast")
    parser.add_argument("scripts", nargs="*", type=Path, help="all by default")
    args = parser.parse_args()
    scripts = [script.resolve() for script in args.scripts] or sorted(HERE.glob("*/*-*.py"))  # libraries have no hyphen
    races = {HERE / name for name in (HERE / "races.txt").read_text().split()}
    logs = Path(tempfile.mkdtemp(prefix="known-bugs-"))
    cores = sorted(os.sched_getaffinity(0))
    lanes: queue.Queue[str] = queue.Queue()
    for first in range(0, max(1, len(cores) - CORES_EACH + 1), CORES_EACH):
        lanes.put(",".join(map(str, cores[first:first + CORES_EACH])))

    def is_as_expected(script: Path) -> bool:
        lane, log = lanes.get(), logs / f"{script.parent.name}-{script.stem}.log"
        for _ in range(1 if script in races else TRIES):
            status = play(script, args.launcher.resolve(), lane, log)
            if status == STANDS:
                break
        lanes.put(lane)
        verdict = {STANDS: "fails as expected", RIGHT: "did not show its bug"}.get(status, "could not be set up")
        last_line = (log.read_text(errors="replace").strip().splitlines() or [""])[-1]
        print(f"{script.parent.name}/{script.name} {verdict}: {last_line[:200]}", flush=True)
        return status == STANDS or script in races

    with ThreadPoolExecutor(lanes.qsize()) as pool:
        surprises = list(pool.map(is_as_expected, scripts)).count(False)
    print(f"Of {len(scripts)} scripts of known bugs, {surprises} did not do as expected. Their logs are in {logs}.")
    return 1 if surprises else 0


if __name__ == "__main__":
    sys.exit(main())
