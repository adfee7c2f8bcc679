"""Notes when a node's working threads were ready to run but got no core, by the kernel's own count."""

from __future__ import annotations

import contextlib
import pathlib
import threading
from collections.abc import Callable, Iterator

from record import TICK_S, Recorder, now

WORKERS = ("lane", "forwarder", "shards", "sites", "peers")  # how their names begin; none is the JVM's own
SAMPLE_S = 0.25


def watch_until(stop: threading.Event, pids: Callable[[], dict[str, int]], recorder: Recorder) -> None:
    names: dict[pathlib.Path, str] = {}
    last: dict[pathlib.Path, float] = {}
    while not stop.wait(SAMPLE_S):
        for node, pid in pids().items():
            waited = dict(_waits(pid, names))
            longest = max((total - last.get(thread, total) for thread, total in waited.items()), default=0)
            last |= waited
            if longest > 2 * TICK_S:
                recorder.add("starved", node=node, since=now() - longest)


def _waits(pid: int, names: dict[pathlib.Path, str]) -> Iterator[tuple[pathlib.Path, float]]:
    """A new thread has its parent's name at first."""
    with contextlib.suppress(OSError):  # the node or a thread has just ended
        for thread in pathlib.Path(f"/proc/{pid}/task").iterdir():
            if names.get(thread, "java\n") == "java\n":
                names[thread] = (thread / "comm").read_text()
            if names[thread].startswith(WORKERS):
                yield thread, int((thread / "schedstat").read_text().split()[1]) / 1e9
