"""When a site was short of a core. Only that time is added to a limit, and a run with too much of it proves nothing."""

from __future__ import annotations

import bisect
import functools
from collections.abc import Sequence

import network

EVERY_ROLE = ("controller", "agent", "forwarder")
WINDOW_S = 10
MOST_S = 5  # of any such window. So a limit of 2 s never lets more than 7 s pass in a run that counts.


class Starvation:
    def __init__(self, tool_stalls: list[dict], node_waits: list[dict]):
        self._tool_stalls, self._node_waits = tool_stalls, node_waits

    def spans(self, site: int, start: float, end: float, roles: Sequence[str] = EVERY_ROLE) -> list[dict]:
        """Those in which the tool, or a working thread of a node that serves the site in these roles, had no core."""
        spans, ends = self._merged(network.half_of(site), tuple(roles))
        return spans[bisect.bisect(ends, start) : bisect.bisect(ends, end) + 1]

    def worst_window_s(self, start: float, end: float) -> float:
        """The most that any site was short of a core in WINDOW_S."""
        return max(
            (
                overlap(self.spans(sites[0], since, since + WINDOW_S), since, min(end, since + WINDOW_S))
                for sites in network.SITES_OF.values()
                for since in (max(start, span["since"]) for span in self.spans(sites[0], start, end))
            ),
            default=0,
        )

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
