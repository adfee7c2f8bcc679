#!/usr/bin/env python3
"""Puts Tiercast's receiver behind many kinds of line, and prints what it reports and what it loses on each."""

import argparse
import runpy
import socket
import statistics
import threading
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

import network
from stage import LAUNCHER, ROOT, Stage
from video import FPS, TIERS

fields = runpy.run_path(str(ROOT / "examples/python/wire.py"))["parse"]

SETTLED_S = 25
END_S = 125

# A receiver probes only once it has been lowered, so a line that carries every tier dips now and then.
DIP_KBPS = 700
DIP_S = 5
DIP_EVERY_S = 35

# From viewer.proto.
REPORT_FIELD = 4
BANDWIDTH_FIELD = 2


@dataclass(frozen=True)
class Line:
    kbps: int
    queue_bytes: int = 32_000
    bucket_bytes: int = 3_000
    coalesced_us: int = 0
    policed: bool = False

    def __str__(self) -> str:
        kind = "policer" if self.policed else f"queue {self.queue_bytes}, bucket {self.bucket_bytes}"
        return f"{self.kbps} kbit/s, {kind}" + (f", read every {self.coalesced_us} us" if self.coalesced_us else "")

    def dips_at(self, video_s: float, lasting_s: int = DIP_S) -> bool:
        return self.kbps > max(TIERS) and video_s >= SETTLED_S and (video_s - SETTLED_S) % DIP_EVERY_S < lasting_s


SETS = {
    "rates": [Line(kbps) for kbps in (520, 1030, 1500, 3000, 6000, 12_000, 24_000, 100_000)],
    "odd": [
        Line(1500, queue_bytes=3_750),
        Line(1500, queue_bytes=2_000),
        Line(1500, bucket_bytes=10_000),
        Line(1500, bucket_bytes=30_000),
        Line(1500, policed=True),
        Line(3000, coalesced_us=4_000),
        Line(12_000, coalesced_us=1_000),
        Line(12_000, coalesced_us=4_000),
    ],
}


def overhear(readings: dict[int, list[tuple[float, int]]]) -> None:
    """Notes each report's bandwidth as it reaches the site, by viewer."""
    tap = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP)
    tap.bind((network.SITE, 0))
    while True:
        datagram = tap.recv(2048)[28:]
        report = fields(fields(datagram[13:-8]).get(REPORT_FIELD, b"")) if datagram[0] == 0x11 else {}
        if BANDWIDTH_FIELD in report:
            readings[int.from_bytes(datagram[5:13], "big") - 1].append((time.time(), report[BANDWIDTH_FIELD]))


def play(stage: Stage, lines: list[Line]) -> None:
    rates = [0] * len(lines)
    for second in range(END_S + 1):
        stage.wait_until(second)
        for viewer, line in enumerate(lines):
            kbps = DIP_KBPS if line.dips_at(second) else line.kbps
            if kbps != rates[viewer] and line.policed:
                network.police(f"tv{viewer}", kbps)
            elif kbps != rates[viewer]:
                network.shape(f"line{viewer}", kbps, line.queue_bytes, line.bucket_bytes)
            rates[viewer] = kbps


def describe(stage: Stage, viewer: int, line: Line, readings: list[tuple[float, int]]) -> str:
    """A report of exactly a tier only says that the stream arrived, and is left out, as is the time of a dip."""

    def counts(video_s: float) -> bool:
        return video_s >= SETTLED_S and not line.dips_at(video_s + 1, DIP_S + 3)

    rates = sorted(kbps for at, kbps in readings if counts(at - stage.start) and kbps not in TIERS)
    shown = stage.video.judge(stage.recording(viewer))[: (END_S - 1) * FPS]
    damaged_s = sum(counts(frame / FPS) and not kbps for frame, kbps in enumerate(shown)) / FPS
    spread = f"{rates[0]}, {statistics.median_low(rates)}, {rates[-1]}" if rates else ""
    raises = stage.log(f"tv{viewer}").read_text().count("up to ")
    return f"| {line} | {len(rates)} | {spread} | {raises} | {damaged_s:.1f} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lines", choices=SETS)
    parser.add_argument("--out", type=Path, default=Path("runs/peers"))
    parser.add_argument("--tiercast", type=Path, default=LAUNCHER, help="another build's launcher")
    options = parser.parse_args()
    network.enter_own_namespaces()
    lines = SETS[options.lines]
    stage = Stage(options.out, f"lines-{options.lines}", options.tiercast, [1] * len(lines))
    for viewer, line in enumerate(lines):
        if line.coalesced_us:
            network.coalesce(viewer, line.coalesced_us)
    stage.start_tiercast(monitor=False)
    readings: dict[int, list[tuple[float, int]]] = defaultdict(list)
    threading.Thread(target=overhear, args=(readings,), daemon=True).start()
    stage.start_receivers()
    play(stage, lines)
    stage.stop()
    print("| Line | Readings | Least, median, most | Moves up | Damaged, s |\n|---|---|---|---|---|")
    for viewer, line in enumerate(lines):
        print(describe(stage, viewer, line, readings[viewer]))


if __name__ == "__main__":
    main()
