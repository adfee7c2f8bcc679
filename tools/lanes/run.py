#!/usr/bin/env python3
"""Runs every test, linter, model and script of an open bug side by side, longest first. It needs root.

Build first, with ./mvnw -Planes package. The logs go to target/lanes.
"""
import argparse
import math
import os
import re
import shutil
import signal
import sys
import time
from pathlib import Path
from typing import Sequence

from jobs import ROOT, everything
from lanes import Job, Result, play, side_by_side

LOGS = ROOT / "target/lanes"
SECONDS = Path(__file__).with_name("seconds.txt")
EXCERPT_LINES = 40


def excerpt(log: Path) -> str:
    """What JUnit says went wrong, or else the end of the log."""
    lines = log.read_text(errors="replace").splitlines()
    failures = next((n for n, line in enumerate(lines) if line.startswith("Failures (")), len(lines))
    skipped = [line for line in lines[:failures] if re.search(r" \[[AS]\]", line)]
    told = [line for line in [*skipped, *lines[failures:]] if not re.match(r"\s+(org\.junit|java\.base|MethodSource)|\[ +\d|$", line)]
    if len(told) > 2 * EXCERPT_LINES:  # a command's output ends with its verdict
        told = [*told[:EXCERPT_LINES], "...", *told[-EXCERPT_LINES:]]
    return "\n".join("    " + line[:400] for line in told or lines[-EXCERPT_LINES:])


def summary(results: list[Result], seconds: float, cores: int) -> str:
    failures = [result for result in results if result.verdict.failed]
    lines = [f"\nFAILED {result.job.name}, whose log is {result.log.relative_to(ROOT)}\n{excerpt(result.log)}" for result in failures]
    lines.append(f"\n{len(results)} jobs took {seconds:.0f} s on {cores} cores.")
    lines += [f"FAILED {result.job.name}: {result.verdict.note}" for result in failures]
    lines.append(f"{sum(result.verdict.passed for result in results)} passed, {sum(result.verdict.failed for result in failures)} failed")
    return "\n".join(lines) + "\n"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="*", help="regular expressions that pick jobs by name (default: all jobs)")
    parser.add_argument("--list", action="store_true", help="print the jobs in their order, and run nothing")
    args = parser.parse_args()
    expected = {name: float(seconds) for seconds, name in map(str.split, SECONDS.read_text().splitlines())}
    every_job = everything(expected)
    jobs = [job for job in every_job if any(re.search(pattern, job.name) for pattern in args.patterns or [""])]
    jobs.sort(key=lambda job: -expected.get(job.name, math.inf))
    if not jobs:
        parser.error("no job has such a name; --list prints them")
    if args.list:
        print("\n".join(f"{job.name} on {job.cores} cores" for job in jobs))
        return 0
    if os.geteuid() != 0:
        parser.error("this needs root, to make namespaces; ./mvnw verify needs none")

    signal.signal(signal.SIGINT, signal.SIG_DFL)  # and so do not wait for the jobs
    shutil.rmtree(LOGS, ignore_errors=True)
    LOGS.mkdir(parents=True)
    began, cores = time.monotonic(), sorted(os.sched_getaffinity(0))

    def play_and_tell(job: Job, lane: Sequence[int]) -> Result:
        result = play(job, lane, LOGS)
        print(f"[{time.monotonic() - began:4.0f} s] {'FAILED' if result.verdict.failed else 'ok':6} {job.name} "
              f"({result.seconds:.0f} s, {result.cpu_seconds:.0f} s of CPU on {len(lane)}) {result.verdict.note}\n", end="", flush=True)
        return result

    results = side_by_side(jobs, cores, play_and_tell)
    times = {job.name: expected[job.name] for job in every_job if job.name in expected}
    times.update({result.job.name: result.seconds for result in results})
    (LOGS / SECONDS.name).write_text("".join(f"{math.ceil(times[name])} {name}\n" for name in sorted(times)))
    text = summary(results, time.monotonic() - began, len(cores))
    (LOGS / "summary.txt").write_text(text)
    print(text, end="")
    return 1 if any(result.verdict.failed for result in results) else 0


if __name__ == "__main__":
    sys.exit(main())
