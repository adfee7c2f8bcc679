"""When a site was short of a core. Only that time is added to a limit, and a run with too much of it proves nothing."""

from __future__ import annotations

import bisect
import functools
from collections.abc import Sequence

import network

EVERY_ROLE = ("controller", "agent", "forwarder")
MOST_SHARE = 0.5  # of a run. More spoils it.
MOST_EXCUSED_S = 5  # in one case, in a run that is not spoiled


class Starvation:
    def __init__(self, tool_stalls: list[dict], node_waits: list[dict], start: float, end: float):
        self._tool_stalls, self._node_waits = tool_stalls, node_waits
        worst_s = max(overlap(self._spans(sites[0], start, end), start, end) for sites in network.SITES_OF.values())
        self.share = worst_s / max(1.0, end - start)
        self.spoils_the_run = self.share > MOST_SHARE

    def excused_s(self, site: int, start: float, end: float, roles: Sequence[str], beside: Sequence[dict]) -> float:
        """The time from start to end in the spans `beside`, and what waits for a core add to that."""
        excused_s = overlap([*beside, *self._spans(site, start, end, roles)], start, end)
        return excused_s if self.spoils_the_run else min(excused_s, overlap(beside, start, end) + MOST_EXCUSED_S)

    def _spans(self, site: int, start: float, end: float, roles: Sequence[str] = EVERY_ROLE) -> list[dict]:
        """Those in which the tool, or a working thread of a node that serves the site in these roles, had no core."""
        spans, ends = self._merged(network.half_of(site), tuple(roles))
        return spans[bisect.bisect(ends, start) : bisect.bisect(ends, end) + 1]

    @functools.cache
    def _merged(self, half: str, roles: tuple[str, ...]) -> tuple[list[dict], list[float]]:
        names = tuple(role if role == "controller" else f"{role}-{half}" for role in roles)
        waits = [wait for wait in self._node_waits if wait["node"].startswith(names)]
        merged: list[dict] = []
        for span in sorted(self._tool_stalls + waits, key=lambda span: span["since"]):
            if merged and span["since"] <= merged[-1]["t"]:
                merged[-1]["t"] = max(merged[-1]["t"], span["t"])
            else:
                merged.append({"since": span["since"], "t": span["t"]})
        return merged, [span["t"] for span in merged]


def overlap(spans: Sequence[dict], start: float, end: float) -> float:
    """Seconds from start to end that lie in any of the spans."""
    total = 0.0
    for since, until in sorted((span["since"], span["t"]) for span in spans if span["t"] > start):
        if since >= end:
            break
        total += max(0, min(until, end) - max(since, start))
        start = max(start, until)
    return total
