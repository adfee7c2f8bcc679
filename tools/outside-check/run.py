#!/usr/bin/env python3
"""Checks Tiercast's promises from outside, under load and faults. See docs/independent-check.md."""

import argparse
import gc
import multiprocessing
import pathlib
import shutil
import signal
import sys
import tempfile

import record
from drive.play import WHOLE_DECK_S, play
from judge.verdict import judge

ROOT = pathlib.Path(__file__).resolve().parents[2]


def parse():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--seed", type=int, default=1, help="picks the audience, budgets and faults (default 1)")
    add(
        "--seconds",
        type=int,
        default=WHOLE_DECK_S,
        help="of faults; from the default, %(default)s, every kind is played",
    )
    add(
        "--out", type=pathlib.Path, help="a new or empty folder for the record and logs (default: kept only on failure)"
    )
    add("--distribution", type=pathlib.Path, default=ROOT / "cli/target/tiercast", help="default: cli/target/tiercast")
    add("--first-port", type=int, metavar="PORT", help="use free ports from here up (default: from a random one)")
    add("--judge", type=pathlib.Path, metavar="DIR", help="judge an earlier run's record again, and run nothing")
    options = parser.parse_args()
    if options.judge and not any(options.judge.glob("*.jsonl")):
        parser.error(f"{options.judge} holds no record")
    if not options.judge and not (options.distribution / "bin/tiercast").exists():
        parser.error(f"{options.distribution} is not a distribution: ./tiercast --version builds one")
    if options.out and options.out.exists() and any(options.out.iterdir()):
        parser.error(f"{options.out} is not empty")
    return options


def main():
    options = parse()
    folder = (options.judge or options.out or pathlib.Path(tempfile.mkdtemp(prefix="outside-check-"))).resolve()
    if not options.judge:
        folder.mkdir(parents=True, exist_ok=True)
        print(f"Seed {options.seed}: {options.seconds} s of faults, recorded in {folder}", flush=True)
        multiprocessing.set_start_method("spawn")
        sys.setswitchinterval(0.0005)  # faults are timed to the millisecond
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
        play(options.distribution.resolve(), folder, options.seed, options.seconds, options.first_port)
    gc.disable()  # millions of objects, and none of them garbage
    verdict = judge(record.load(folder))
    print(verdict.text())
    if verdict.passed() and not (options.judge or options.out):
        shutil.rmtree(folder)
    return 0 if verdict.passed() else 1


if __name__ == "__main__":
    sys.exit(main())
