#!/usr/bin/env python3
"""Plays one video to four viewers under one system, cuts a link for 30 s, and saves what they saw for report.py."""

import argparse
import json
import re
import sys
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

import network
from head_end import group
from stage import HERE, LAUNCHER, ROOT, Stage
from video import FPS, TIERS

# In seconds of the video. A player of HLS starts three segments behind live, so those must have been made.
HLS_TUNED_S = 20
CUT_S = 40
MENDED_S = 70
END_S = 110

CHROMIUM = "chromium --headless --no-sandbox --disable-gpu --disable-background-networking --enable-logging=stderr"


@dataclass(frozen=True)
class Cut:
    channels: list[int]
    ports: list[str]
    before_kbps: int
    during_kbps: int

    def shape(self, kbps: int) -> None:
        """The queue holds 100 ms of the cut link, and never less than TCP needs to start."""
        for port in self.ports:
            network.shape(port, kbps, max(32_000, self.during_kbps * 100 // 8))


CUTS = {
    "uplink": Cut([1, 2, 3, 4], [network.UPLINK], 40_000, 4_800),
    "uplink-one-channel": Cut([1, 1, 1, 1], [network.UPLINK], 40_000, 2_400),
    "lines": Cut([1, 2, 3, 4], [f"line{viewer}" for viewer in range(4)], 10_000, 1_200),
}
SYSTEMS = ("tiercast", "tiercast-unmonitored", "igmp", "hls-1s", "hls-2s", "hls-6s")


def tune_in(stage: Stage, system: str) -> None:
    if system.startswith("tiercast"):
        stage.start_tiercast(monitor=system == "tiercast")
        stage.start_receivers()
        return
    if system == "igmp":
        stage.go_on_air("multicast", max(stage.channels))
    else:
        stage.go_on_air("hls", int(system.removeprefix("hls-").removesuffix("s")), HLS_TUNED_S)
    for viewer, channel in enumerate(stage.channels):
        box = [sys.executable, str(HERE / "box.py"), group(channel, max(TIERS)), str(stage.recording(viewer))]
        page = f"{(HERE / 'player.html').as_uri()}#http://{network.HEAD_END}/variants.m3u8"
        browser = [*CHROMIUM.split(), f"--user-data-dir=profile{viewer}", page]
        stage.spawn(f"tv{viewer}", network.inside(f"tv{viewer}") + (box if system == "igmp" else browser))


def read_player(stage: Stage, viewer: int) -> tuple[list[int], float]:
    """The tier shown at each frame's time, or 0 in a stall; and how far the player was behind live at the cut."""
    rows = re.findall(r'"at (\S+) (\S+) (\S+) (\d);', stage.log(f"tv{viewer}").read_text())
    looks = [(float(at) - stage.start, float(clock), float(place), int(level)) for at, clock, place, level in rows]
    if not looks or looks[0][0] > CUT_S:
        sys.exit(f"hls.js did not play before the cut; see {stage.log(f'tv{viewer}')}")
    shown = [0] * (END_S * FPS)
    for (since_s, clock_before, _, _), (until_s, clock, _, level) in pairwise(looks):
        for frame in range(round(since_s * FPS), min(len(shown), round(until_s * FPS))):
            shown[frame] = list(TIERS)[level] if clock > clock_before else 0
    return shown, next(at_s - place for at_s, _, place, _ in looks if at_s >= CUT_S)


def play(stage: Stage, cut: Cut, system: str) -> list[int]:
    """Returns the uplink's bytes at each second."""
    cut.shape(cut.before_kbps)
    tune_in(stage, system)
    carried = []
    for second in range(END_S + 2):
        stage.wait_until(second)
        carried.append(network.uplink_bytes())
        if second in (CUT_S, MENDED_S):
            stage.wait_until(second + 0.5)  # midway between key frames, as on average
            cut.shape(cut.during_kbps if second == CUT_S else cut.before_kbps)
    stage.stop()
    return carried


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cut", choices=CUTS)
    parser.add_argument("system", choices=SYSTEMS)
    parser.add_argument("--run", type=int, default=1, help="its number, to keep repeats apart")
    parser.add_argument("--out", type=Path, default=Path("runs/peers"))
    parser.add_argument("--tiercast", type=Path, default=LAUNCHER, help="another build's launcher")
    options = parser.parse_args()
    if not (options.tiercast.exists() and (ROOT / "node_modules/hls.js").exists()):
        parser.error("first run ./tiercast --version and npm ci")
    network.enter_own_namespaces()
    cut = CUTS[options.cut]
    stage = Stage(options.out, f"{options.cut}.{options.system}.{options.run}", options.tiercast, cut.channels)
    carried = play(stage, cut, options.system)
    viewers = range(len(cut.channels))
    seen = {"uplink_kbps": [(after - before) // 125 for before, after in pairwise(carried)]} | (
        dict(zip(("shown", "behind_s"), zip(*(read_player(stage, viewer) for viewer in viewers))))
        if options.system.startswith("hls")
        else {"shown": tuple(stage.video.judge(stage.recording(viewer)) for viewer in viewers)}
    )
    (stage.folder / "seen.json").write_text(json.dumps(seen))


if __name__ == "__main__":
    main()
