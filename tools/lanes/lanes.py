"""Runs jobs side by side, each on cores and in namespaces of its own."""
import os
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Callable, Iterable, Sequence

# A job dies with the runner, and its process namespace ends whatever it leaves running. Its temporary files stay in
# memory, unless it is given a folder for them, and are kept if it fails. A JVM names its file in hsperfdata after its
# process id, which is no longer unique.
ISOLATE = ("setpriv", "--pdeathsig", "KILL", "unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c", """
    left=$0 limit=$1 disk=$2 && shift 2 && mkdir -p /tmp/hsperfdata_root && ip link set lo up &&
      mount -t tmpfs -o mode=755 tmpfs /tmp/hsperfdata_root &&
      if [ -n "$disk" ]; then mount --bind "$disk" "$TMPDIR"; else mount -t tmpfs tmpfs "$TMPDIR"; fi || exit 125
    timeout --verbose -k 10 "$limit" "$@"
    status=$?
    [ $status = 0 ] || { mkdir -p "$left" && cd "$TMPDIR" && find . -type f -size -16M -exec cp --parents -t "$left" {} +; } 2>/dev/null
    exit $status
""")
SCRATCH = Path(tempfile.gettempdir(), "tiercast-lane")


@dataclass(frozen=True)
class Verdict:
    passed: int
    failed: int
    note: str = ""


@dataclass(frozen=True)
class Job:
    name: str
    command: Sequence[str]
    folder: Path
    cores: int
    judge: Callable[[int, str], Verdict]  # of the exit code and the output
    tries: int = 1
    limit_s: int = 1800
    on_disk: bool = False  # a sync in memory does nothing and takes no time


@dataclass(frozen=True)
class Result:
    job: Job
    verdict: Verdict
    log: Path
    seconds: float
    cpu_seconds: float


def play(job: Job, cores: Sequence[int], logs: Path) -> Result:
    log = logs / (job.name.replace("/", ".") + ".log")
    began, cpu_seconds = time.monotonic(), 0.0
    SCRATCH.mkdir(exist_ok=True)
    for _ in range(job.tries):
        with log.open("w") as out, tempfile.TemporaryDirectory(dir=logs) as disk:
            process = subprocess.Popen(
                ["taskset", "-c", ",".join(map(str, cores)), *ISOLATE, str(log.with_suffix(".left")), str(job.limit_s),
                 disk if job.on_disk else "", *job.command],
                cwd=job.folder, env={**os.environ, "TMPDIR": str(SCRATCH)}, stdin=subprocess.DEVNULL, stdout=out, stderr=out)
            _, status, usage = os.wait4(process.pid, 0)
        process.returncode = os.waitstatus_to_exitcode(status)
        cpu_seconds += usage.ru_utime + usage.ru_stime
        verdict = job.judge(process.returncode, log.read_text(errors="replace"))
        if not verdict.failed:
            break
    return Result(job, verdict, log, time.monotonic() - began, cpu_seconds)


def side_by_side(jobs: Iterable[Job], cores: Sequence[int], run: Callable[[Job, Sequence[int]], Result]) -> list[Result]:
    """Starts the jobs strictly in order, since narrow ones that overtook would never leave a wide one enough cores."""
    free, returned = sorted(cores), threading.Condition()

    def hold(job: Job, lane: list[int]) -> Result:
        try:
            return run(job, lane)
        finally:
            with returned:
                free.extend(lane)
                free.sort()
                returned.notify()

    started = []
    with ThreadPoolExecutor(len(cores)) as pool:
        for job in jobs:
            width = min(job.cores, len(cores))
            with returned:
                returned.wait_for(lambda: len(free) >= width)
                lane = free[:width]
                del free[:width]
            started.append(pool.submit(hold, job, lane))
    return [future.result() for future in started]
