#!/usr/bin/env python3
"""The forwarder's machine freezes. The operator declares a cut, which is answered `pending`, and withdraws it. The forwarder then restarts.

Its disk may be a copy from before it delivered the cut, so the site may carry the cut out. It may lower each viewer once, park
nobody, and must have everyone back within a second. With --control, the forwarder thaws instead, and nobody may be moved.
"""
import signal
import time
from typing import Any

from rig.cluster import LADDER, Cluster, network, port
from rig.players import UdpPlayer
from rig.script import CONTROL, main, need, until, within

TOP_KBPS = max(LADDER)
BACK_WITHIN_S = 1


class NotingPlayer(UdpPlayer):
    """Keeps the time and the rate of each move that it hears of."""

    def __init__(self, viewer: int, ticket: str) -> None:
        self.moves: list[tuple[float, int]] = []
        super().__init__(viewer, ticket, port("a0"), viewer)

    def add(self, kind: str, **fields: Any) -> None:
        before = self.kbps
        super().add(kind, **fields)
        if self.kbps != before:
            self.moves.append((time.monotonic(), self.kbps))

    def was_wronged(self) -> bool:
        if CONTROL or len(self.moves) != 2:
            return bool(self.moves)
        (lowered, low_kbps), (raised, kbps) = self.moves
        return not low_kbps or kbps != TOP_KBPS or raised - lowered > BACK_WITHIN_S


def case() -> tuple[bool, str]:
    c = Cluster(network(3), controllers=3).up()
    viewers = [NotingPlayer(n, c.ticket(n)) for n in (1, 2, 3)]
    until("the top tiers", lambda: all(one.kbps == TOP_KBPS for one in viewers))
    time.sleep(2)
    for one in viewers:
        one.moves.clear()
    c.signal("f0", signal.SIGSTOP)
    need(c.budget(5000) == "pending", "the cut was delivered without the forwarder")
    c.budget(None)
    time.sleep(3)
    if CONTROL:
        c.signal("f0", signal.SIGCONT)
    else:
        c.kill("f0")
        c.start("f0")
    c.await_site()
    time.sleep(3)
    within(15, lambda: all(one.kbps == TOP_KBPS for one in viewers))
    return any(one.was_wronged() for one in viewers), f"the moves were {[one.moves for one in viewers]}"


main(case)
