"""Each site's committed ledger, record by record, from the decisions that its forwarder showed."""

from __future__ import annotations

import collections
import contextlib
import dataclasses
import functools
import math
from collections.abc import Iterator, Mapping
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

    @property
    def had_kbps(self) -> int:
        return self.old.kbps if self.old else 0

    @property
    def is_move(self) -> bool:
        return bool(not self.requested and self.old and self.new and self.old.channel == self.new.channel)


class Ledger:
    """Who sits where, and what that would cost if some priorities gave way."""

    def __init__(self, seats: dict[int, Seat]) -> None:
        self.seats: dict[int, Seat] = {}
        self._kinds: dict[int, collections.Counter[tuple[int, int]]] = collections.defaultdict(collections.Counter)
        self._costs: dict[tuple[int, int], dict[int, int]] = collections.defaultdict(dict)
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
        for costs in self._costs.values():
            for changed in filter(None, (old, seat)):
                costs.pop(changed.channel, None)
        return old

    def cost(self, keep: int = 4, picture: int = 4, only: int = 0) -> int:
        """Priorities through `keep` keep their groups. Others through `picture` ride one, or take the lowest tier.

        With `only`, it is that channel's share.
        """
        costs = self._costs[keep, picture]
        for channel in ({only} if only else self._kinds.keys()) - costs.keys():
            kinds = self._kinds[channel]
            kept = {kbps for kbps, priority in kinds if kbps and priority <= keep}
            least = min((kbps for kbps, priority in kinds if kbps and priority <= picture), default=0)
            costs[channel] = sum(kept) + (LOWEST if least and (not kept or least < min(kept)) else 0)
        return costs[only] if only else sum(costs.values())

    def sends(self, seat: Seat) -> bool:
        return any(kbps == seat.kbps for kbps, _ in self._kinds[seat.channel])

    def parked(self) -> set[Seat]:
        return {Seat(channel, *kind) for channel, kinds in self._kinds.items() for kind in kinds if not kind[0]}

    @contextlib.contextmanager
    def supposing(self, seats: Mapping[int, Seat | None]) -> Iterator[None]:
        true = {viewer: self.put(viewer, seat) for viewer, seat in seats.items()}
        yield
        for viewer, seat in true.items():
            self.put(viewer, seat)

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
    recent: list[tuple[float, Seat]]  # when requests were refused for budget lately, and the seats that they lack
    ledger: Ledger
    placements: list[Placement]
    refusals: list[tuple[int, Seat]]  # for budget
    follows_a_cut: bool  # it lowers the budget, or it is an opening

    def kept_kbps(self, priority: int) -> float:
        """The most that the site may keep from this priority's requests, for higher ones that it has refused."""
        if priority > 1 and self.decided_after <= self.jumped + KEPT_S:
            return math.inf
        return LOWEST * len({seat.channel for _, seat in self.recent if seat.priority < priority})

    @functools.cached_property
    def fits_a_cut(self) -> bool:
        moves = {p.viewer: p.new._replace(kbps=p.had_kbps) for p in self.placements if p.new and p.is_move}
        with self.ledger.supposing(moves):
            over = self.ledger.cost() > self.budget
        return self.follows_a_cut and over

    def __str__(self) -> str:
        return f"{self.state.t:.3f} site {self.state.site} record {self.version}"


def commits(e: Evidence, plain_only: bool = True) -> Iterator[Commit]:
    for states in list(e.states.values()):
        yield from (commit for commit in _of_site(e, states) if e.is_plain(commit.state) or not plain_only)


def delivered(state: State) -> Ledger:
    return Ledger({viewer: Seat(held.channel, held.kbps, held.priority) for viewer, held in state.table.items()})


def _of_site(e: Evidence, states: list[State]) -> Iterator[Commit]:
    ledger, version, budget, decided_after, jumped = Ledger({}), 0, 0, 0.0, -math.inf
    recent: list[tuple[float, Seat]] = []
    doubted = True  # the forwarder has been away since the last record, so an opening may carry stored ones out
    for state in states:
        doubted |= not state.follows
        for decision in state.decisions:
            if "rows" in decision and decision["version"] > version and not doubted:
                ledger, version, budget = delivered(state), decision["version"], state.budget
                yield Commit(state, version, budget, decided_after, jumped, recent, ledger, _opened(state), [], True)
            elif "rows" in decision and decision["version"] > version:
                ledger = Ledger({viewer: Seat(*seat) for viewer, *seat in decision["rows"]})
                version, budget, jumped = decision["version"], state.budget, state.t
            elif "changes" in decision and 0 < decision["parent"] == version and not decision["fallback"]:
                doubted = False
                placements = [_place(e, ledger, state, decision, *change) for change in decision["changes"]]
                # A record that settles a request was planned after that was sent.
                for viewer, *_, key, _ in [*decision["changes"], *decision["refusals"]]:
                    if request := e.requests.get((viewer, key)):
                        decided_after = max(decided_after, request.sent)
                refusals = [(viewer, Seat(channel, LOWEST, rank)) for viewer, channel, _, rank in decision["refusals"]]
                recent = [refusal for refusal in recent if refusal[0] > decided_after - KEPT_S]
                recent += [(state.t, seat) for _, seat in refusals]
                cut = decision["budget"] < budget
                version, budget = decision["version"], decision["budget"]
                yield Commit(state, version, budget, decided_after, jumped, recent, ledger, placements, refusals, cut)
        if state.version > version:
            ledger, version, budget = delivered(state), state.version, state.budget
            jumped = jumped if state is states[0] else state.t


def _opened(state: State) -> list[Placement]:
    """An opening starts from what was delivered, a standby's fallback included."""
    placements = []
    for viewer, *held in state.changes:
        old, new = (h and Seat(h.channel, h.kbps, h.priority) for h in held)
        if old != new:
            placements.append(Placement(viewer, old, new, held[1].reason if new else 0, False))
    return placements


def _place(e: Evidence, ledger: Ledger, state: State, decision: dict, *change: int) -> Placement:
    viewer, channel, kbps, reason, key, priority = change
    old, request = ledger.seats.get(viewer), e.requests.get((viewer, key))
    new = Seat(channel, kbps, priority or (old.priority if old else 0)) if channel else None
    ledger.put(viewer, new)
    repeats = request and e.repeats(request, decision["version"], state)
    reranks = old and new and old.priority != new.priority and old.channel == channel
    return Placement(viewer, old, new, reason, bool(request and not (repeats and (reranks or old == new))))
