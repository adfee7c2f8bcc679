"""What the forwarder f0 says that it delivers."""
from pathlib import Path
from threading import Event
from typing import Any

from drive.monitor import Monitor
from rig.cluster import port
from rig.script import background, now, until


class Deliveries:
    """It is also the link monitor of site 0."""

    def __init__(self) -> None:
        self.events: list[dict[str, Any]] = []
        self.groups: dict[int, tuple[int, int]] = {}  # each viewer's channel and rate
        self.handoffs: set[int] = set()
        self._monitor = Monitor("f0", [0], port("f0"), Path("keys"), self, 0)
        background(self._monitor.watch_until, Event())
        until("the forwarder shows its table", self._monitor.up_to_date)

    def link_reads(self, kbps: int) -> None:
        self._monitor.read(0, kbps)

    def load_kbps(self) -> int:
        return sum(kbps for _, kbps in set(self.groups.values()))

    def all(self, kind: str) -> list[dict[str, Any]]:
        return [event for event in list(self.events) if event["kind"] == kind]

    def add(self, kind: str, **fields: Any) -> None:
        """Takes what the monitor records."""
        if kind == "delivery":
            groups, handoffs = ({}, set()) if fields["whole"] else (dict(self.groups), set(self.handoffs))
            for viewer, _, channel, kbps, leaving, *_ in fields["rows"]:
                groups[viewer] = channel, kbps
                (handoffs.add if leaving else handoffs.discard)(viewer)
            self.groups = {viewer: held for viewer, held in groups.items() if held[0]}
            self.handoffs = fields["handoffs"] = handoffs
        self.events.append({"kind": kind, "t": now(), **fields})
