#!/usr/bin/env python3
"""Prints a table of every run that cut.py has saved, and plots the first of each kind in peers.svg."""

import argparse
import json
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from statistics import mean

from cut import CUT_S, CUTS, END_S, MENDED_S, SYSTEMS
from video import FPS, TIERS

FROM_S = CUT_S - 6
PANEL_WIDTH = 300
PANEL_HEIGHT = 60
PIXELS_PER_S = PANEL_WIDTH / (END_S - FROM_S)
MOST_UPLINK_KBPS = 40_000


@dataclass(frozen=True)
class Run:
    """`shown` has each viewer's tier at each frame, or 0 for no clean picture."""

    shown: list[list[int]]
    uplink_kbps: list[int]
    behind_s: Sequence[float] = ()

    def frames(self, from_s: int, until_s: int) -> list[int]:
        return [kbps for viewer in self.shown for kbps in viewer[from_s * FPS : until_s * FPS]]

    def lost_s(self, from_s: int, until_s: int) -> float:
        return self.frames(from_s, until_s).count(0) / FPS / len(self.shown)

    def settled_s(self, from_s: int, until_s: int) -> float:
        """From the change of the link until the last change of picture in this time, for the mean viewer."""
        first = from_s * FPS + FPS // 2
        return mean(
            max((frame - first for frame in range(first, until_s * FPS) if each[frame] != each[frame - 1]), default=0)
            / FPS
            for each in self.shown
        )

    def figures(self) -> dict[str, str]:
        is_dark = not any(self.frames(MENDED_S - 2, MENDED_S))
        is_back = set(self.frames(END_S - 1, END_S)) == {max(TIERS)}
        return {
            "Lost before, s": f"{self.lost_s(FROM_S, CUT_S):.1f}",
            "Lost, s": f"{self.lost_s(CUT_S, END_S):.1f}",
            "Settled, s": "never" if is_dark else f"{self.settled_s(CUT_S, MENDED_S):.1f}",
            "Back on top, s": f"{self.settled_s(MENDED_S, END_S):.0f}" if is_back else f">{END_S - MENDED_S}",
            "Tier late in the cut": f"{mean(self.frames(MENDED_S - 10, MENDED_S)) / 1000:.1f}",
            "Uplink before": f"{mean(self.uplink_kbps[FROM_S:CUT_S]) / 1000:.1f}",
            "Uplink in the cut": f"{mean(self.uplink_kbps[CUT_S + 1 : MENDED_S]) / 1000:.1f}",
            "Behind live, s": f"{mean(self.behind_s):.0f}" if self.behind_s else "-",
        }


def panel(run: Run) -> Iterator[str]:
    def bar(from_s: float, seconds: float, share: float, colour: str) -> str:
        x, width, height = (from_s - FROM_S) * PIXELS_PER_S, seconds * PIXELS_PER_S, share * PANEL_HEIGHT
        return f'<path d="M{x:.1f} {PANEL_HEIGHT}v-{height:.1f}h{width:.1f}v{height:.1f}" fill="{colour}"/>'

    def line(shares: list[float], style: str) -> str:
        points = (
            f"{(at + 0.5) * PIXELS_PER_S:.0f},{(1 - share) * PANEL_HEIGHT:.0f}" for at, share in enumerate(shares)
        )
        return f'<polyline points="{" ".join(points)}" fill="none" {style}/>'

    seconds = range(FROM_S, END_S)
    yield bar(FROM_S, len(seconds), 1, "#f6f8fa") + bar(CUT_S + 0.5, MENDED_S - CUT_S, 1, "#e1e4e8")
    yield from (bar(at, 1, run.lost_s(at, at + 1), "#d55e00") for at in seconds if run.lost_s(at, at + 1))
    yield line([run.uplink_kbps[at] / MOST_UPLINK_KBPS for at in seconds], 'stroke="#6e7781"')
    yield line([mean(run.frames(at, at + 1)) / max(TIERS) for at in seconds], 'stroke="#0072b2" stroke-width="2"')


def plot(runs: dict[tuple[str, str], list[Run]]) -> Iterator[str]:
    across, down = PANEL_WIDTH + 20, PANEL_HEIGHT + 30
    size = f'width="{20 + len(CUTS) * across}" height="{70 + len(SYSTEMS) * down}"'
    yield f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="12">'
    yield f'<rect {size} fill="white"/><text x="20" y="20">Each panel is {END_S - FROM_S} s, with the cut shaded.'
    yield '<tspan fill="#d55e00">Share of the picture stalled or damaged.</tspan>'
    yield f'<tspan fill="#0072b2">Mean tier shown, up to {max(TIERS) // 1000} Mbit/s.</tspan>'
    yield f'<tspan fill="#6e7781">Uplink, up to {MOST_UPLINK_KBPS // 1000} Mbit/s.</tspan></text>'
    for column, cut in enumerate(CUTS):
        yield f'<text x="{20 + column * across}" y="50" font-weight="bold">Cut: {cut}</text>'
        for row, system in enumerate(SYSTEMS):
            for run in runs[cut, system][:1]:
                yield f'<g transform="translate({20 + column * across} {80 + row * down})">'
                yield f'<text y="-6">{system}: {run.lost_s(CUT_S, END_S):.1f} s lost</text>'
                yield from panel(run)
                yield "</g>"
    yield "</svg>\n"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--out", type=Path, default=Path("runs/peers"))
    out = parser.parse_args().out
    runs = {
        (cut, system): [Run(**json.loads(file.read_text())) for file in sorted(out.glob(f"{cut}.{system}.*/seen.json"))]
        for cut in CUTS
        for system in SYSTEMS
    }
    rows = {kind: [run.figures() for run in repeats] for kind, repeats in runs.items() if repeats}
    if not rows:
        parser.error(f"{out} has no runs of cut.py")
    names = list(next(iter(rows.values()))[0])
    print("| Cut | System | " + " | ".join(names) + " |\n" + "|---" * (2 + len(names)) + "|")
    for kind, figures in rows.items():
        print("| " + " | ".join([*kind, *(", ".join(each[name] for each in figures) for name in names)]) + " |")
    (out / "peers.svg").write_text("\n".join(plot(runs)))


if __name__ == "__main__":
    main()
