#!/usr/bin/env python3
"""Checks Tiercast's promises from outside, under load and faults. See README.md beside this file."""

from __future__ import annotations

import argparse
import gc
import multiprocessing
import pathlib
import random
import shutil
import signal
import sys
import tempfile

import record
from drive.cluster import Cluster
from drive.play import PARTS, SHORT, UPGRADES, play
from judge.verdict import Tally, tally, verdict

ROOT = pathlib.Path(__file__).resolve().parents[2]
EARLIER = ROOT / "target/release-0.7.0"
PORTS_PER_PART = 150
SPOILED = 3  # the exit code of a starved run that broke no promise


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add, which = parser.add_argument, parser.add_mutually_exclusive_group().add_argument
    add("--seed", type=int, default=random.randrange(10**6), help="picks viewers and faults (default: a new one)")
    which("--part", choices=PARTS + UPGRADES, action="append", help="play only this part; may be repeated")
    which("--seconds", type=int, help="in place of the parts, play a short run with faults for this long")
    which("--judge", type=pathlib.Path, metavar="DIR", help="judge an earlier run's record again, and run nothing")
    add("--out", type=pathlib.Path, help="an empty folder for the record and logs (default: kept only on failure)")
    add("--distribution", type=pathlib.Path, default=ROOT / "cli/target/tiercast", help="default: cli/target/tiercast")
    add("--earlier", type=pathlib.Path, default=EARLIER, help="0.6.0 or 0.7.0, for `upgrade` (default: target/release-0.7.0)")
    add("--first-port", type=int, metavar="PORT", help="use free ports from here up (default: from a random one)")
    options = parser.parse_args()
    if options.judge and not any(options.judge.glob("*/*.jsonl")):
        parser.error(f"{options.judge} holds no record")
    if not options.judge and not (options.distribution / "bin/tiercast").exists():
        parser.error(f"{options.distribution} is not a distribution: ./tiercast --version builds one")
    if "upgrade" in (options.part or ()) and not (options.earlier / "bin/tiercast").exists():
        parser.error(f"{options.earlier} is not a distribution: tools/build-earlier-release.sh builds one")
    if options.out and options.out.exists() and any(options.out.iterdir()):
        parser.error(f"{options.out} is not empty")
    return options


def play_part(options: argparse.Namespace, folder: pathlib.Path, first_port: int) -> None:
    sys.setswitchinterval(0.0005)  # faults are timed to the millisecond
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    folder.mkdir(parents=True)
    play(Cluster(options.distribution, options.earlier, folder, first_port), options.seed, folder.name, options.seconds)


def play_side_by_side(options: argparse.Namespace, folders: list[pathlib.Path]) -> None:
    first_port = options.first_port or random.randrange(17_000, 31_000)
    players = [
        multiprocessing.Process(target=play_part, args=(options, folder, first_port + n * PORTS_PER_PART))
        for n, folder in enumerate(folders)
    ]
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    for player in players:
        player.start()
    try:
        for player in players:
            player.join()
    finally:
        for player in players:
            player.terminate()
    if any(player.exitcode for player in players):
        sys.exit("The check itself failed.")


def judge_part(folder: pathlib.Path) -> Tally:
    gc.disable()  # millions of objects, and none of them garbage
    return tally(folder.name, record.load(folder))


def main() -> int:
    options = parse()
    multiprocessing.set_start_method("spawn")
    folder = (options.judge or options.out or pathlib.Path(tempfile.mkdtemp(prefix="outside-check-"))).resolve()
    if not options.judge:
        parts = [SHORT] if options.seconds else list(dict.fromkeys(options.part or PARTS))
        print(f"Seed {options.seed}: {', '.join(parts)}, recorded in {folder}", flush=True)
        play_side_by_side(options, [folder / part for part in parts])
    records = sorted({path.parent for path in folder.glob("*/*.jsonl")})
    with multiprocessing.Pool(len(records)) as pool:
        tallies = pool.map(judge_part, records)
    played = {part.name for part in records}
    result = verdict(tallies, whole=played >= set(PARTS), short=SHORT in played)
    print(result.text())
    if result.passed() and not (options.judge or options.out):
        shutil.rmtree(folder)
    return 1 if result.problems else SPOILED if result.spoiled else 0


if __name__ == "__main__":
    sys.exit(main())
