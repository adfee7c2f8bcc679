"""Each site's committed ledger, record by record, from the decisions that its forwarder showed."""

from __future__ import annotations

import collections
import dataclasses
import math
from collections.abc import Iterator
from typing import NamedTuple

from judge.evidence import Evidence, State
from network import LOWEST

KEPT_S = 10


class Seat(NamedTuple):
    channel: int
    kbps: int
    priority: int


class Placement(NamedTuple):
    viewer: int
    old: Seat | None
    new: Seat | None
    reason: int
    requested: bool
    present_kbps: int  # what it was planned from: in a mend, no more than the viewer really held

    @property
    def is_move(self) -> bool:
        return bool(not self.requested and self.old and self.new and self.old.channel == self.new.channel)


class Ledger:
    """Who sits where, and what that would cost if some priorities gave way."""

    def __init__(self, seats: dict[int, Seat]) -> None:
        self.seats: dict[int, Seat] = {}
        self._kinds: dict[int, collections.Counter[tuple[int, int]]] = collections.defaultdict(collections.Counter)
        for viewer, seat in seats.items():
            self.put(viewer, seat)

    def put(self, viewer: int, seat: Seat | None) -> Seat | None:
        """Returns the seat that it had."""
        if old := self.seats.pop(viewer, None):
            kinds = self._kinds[old.channel]
            kinds[old[1:]] -= 1
            if not kinds[old[1:]]:
                del kinds[old[1:]]
        if seat:
            self.seats[viewer] = seat
            self._kinds[seat.channel][seat[1:]] += 1
        return old

    def cost(self, keep: int = 4, picture: int = 4, only: int = 0) -> int:
        """Priorities through `keep` keep their groups. Others through `picture` ride one, or take the lowest tier.

        With `only`, it is that channel's share.
        """
        total = 0
        for kinds in [self._kinds[only]] if only else self._kinds.values():
            kept = {kbps for kbps, priority in kinds if kbps and priority <= keep}
            least = min((kbps for kbps, priority in kinds if kbps and priority <= picture), default=0)
            total += sum(kept) + (LOWEST if least and (not kept or least < min(kept)) else 0)
        return total

    def cost_with(self, viewer: int, channel: int, kbps: int, keep: int = 4, picture: int = 4, only: int = 0) -> int:
        """The same if the viewer had that tier in place of its own."""
        old = self.put(viewer, Seat(channel, kbps, 0))
        cost = self.cost(keep, picture, only)
        self.put(viewer, old)
        return cost


@dataclasses.dataclass
class Commit:
    """One record, already applied. `ledger` is good only until the next commit is taken."""

    state: State  # the delivery that showed it
    version: int
    budget: int
    decided_after: float  # it was planned between this and `state.accepted`
    jumped: float  # when records last went by unseen
    recent: list[tuple[float, int]]  # when requests were refused for budget lately, and their priorities
    ledger: Ledger
    placements: list[Placement]
    refusals: list[tuple[int, int]]  # viewer and channel, for budget

    def kept_kbps(self, priority: int) -> float:
        """The most that the site may keep from this priority, for higher ones that it has refused."""
        if priority > 1 and self.decided_after <= self.jumped + KEPT_S:
            return math.inf
        return LOWEST * sum(higher < priority for _, higher in self.recent)

    def __str__(self) -> str:
        return f"{self.state.t:.3f} site {self.state.site} record {self.version}"


def commits(e: Evidence) -> Iterator[Commit]:
    for states in list(e.states.values()):
        yield from _of_site(e, states)


def _of_site(e: Evidence, states: list[State]) -> Iterator[Commit]:
    def seated(rows: list[tuple[int, int, int]]) -> Ledger:
        return Ledger({viewer: Seat(channel, kbps, e.people[viewer]["priority"]) for viewer, channel, kbps in rows})

    ledger, version, decided_after, jumped = Ledger({}), 0, 0.0, -math.inf
    recent: list[tuple[float, int]] = []
    for previous, state in zip([states[0], *states], states):
        for decision in state.decisions:
            if "rows" in decision and decision["version"] > version:
                ledger, version, jumped = seated(decision["rows"]), decision["version"], state.t
            elif "changes" in decision and decision["version"] == version + 1:
                version, placements = version + 1, []
                for viewer, channel, kbps, reason, key in decision["changes"]:
                    new = Seat(channel, kbps, e.people[viewer]["priority"]) if channel else None
                    old, held = ledger.put(viewer, new), previous.table.get(viewer)
                    present_kbps = old.kbps if old else 0
                    if decision["mend"] and held and held.channel == channel:
                        present_kbps = min(present_kbps, held.kbps)
                    placements.append(Placement(viewer, old, new, reason, (viewer, key) in e.requests, present_kbps))
                # A record that settles a request was planned after that was sent.
                for viewer, *_, key in [*decision["changes"], *decision["refusals"]]:
                    if request := e.requests.get((viewer, key)):
                        decided_after = max(decided_after, request.sent)
                refusals = [(viewer, channel) for viewer, channel, _ in decision["refusals"]]
                recent = [refusal for refusal in recent if refusal[0] > decided_after - KEPT_S]
                recent += [(state.t, e.people[viewer]["priority"]) for viewer, _ in refusals]
                budget = decision["budget"]
                yield Commit(state, version, budget, decided_after, jumped, recent, ledger, placements, refusals)
        if state.version > version:
            ledger = seated([(viewer, held.channel, held.kbps) for viewer, held in state.table.items()])
            version, jumped = state.version, jumped if state is states[0] else state.t
