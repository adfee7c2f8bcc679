"""priority: no record lowers, parks or refuses a viewer so that it is passed over, whatever reason it gives.

A viewer is passed over when it is below its goal, and it alone could have a better tier if only lower priorities
were lowered and free uplink were used.
"""

from __future__ import annotations

import contextlib
import math
from collections.abc import Iterator

import network
from judge.commits import Commit, Placement, Seat, commits
from judge.evidence import Evidence, unless
from network import LOWEST, TIERS

USABLE = 0.99  # a site may hold back 1% from viewers who have a picture


def better_tier(e: Evidence, commit: Commit, viewer: int, ceiling: int) -> int:
    """The cheapest better tier that the viewer could have, or 0 if it is not passed over."""
    ledger = commit.ledger
    channel, held, priority = ledger.seats[viewer]
    if not held:
        # A cut may park nobody for the sake of a request. A resumption must leave that request's room alone.
        cut = all(p.old and p.old.kbps for p in commit.placements if p.is_move and p.new and p.new.kbps)
        parks = any(p.viewer == viewer for p in commit.placements)
        room = commit.budget - (0 if cut and parks else commit.kept_kbps(priority))
        return LOWEST if ledger.cost_with(viewer, channel, LOWEST, 0, priority) <= room else 0
    if held >= _goal_kbps(e, viewer):
        return 0
    better = (kbps for kbps in TIERS if held < kbps <= ceiling)
    limit = USABLE * commit.budget
    return next((kbps for kbps in better if ledger.cost_with(viewer, channel, kbps, priority) <= limit), 0)


def nobody_is_lowered_past_a_tier_that_fits(e: Evidence) -> Iterator[str | None]:
    for commit in commits(e):
        judged = set()
        for move in commit.placements:
            if move.is_move and move.new and move.new.kbps < move.present_kbps:
                reported = e.reported(move.viewer, commit.decided_after, commit.state.accepted)
                ceiling = min([move.present_kbps, *reported])
                if (case := (move.old, move.new, ceiling, _goal_kbps(e, move.viewer))) not in judged:
                    judged.add(case)
                    kbps = better_tier(e, commit, move.viewer, ceiling)
                    yield unless(not kbps, lambda: f"{commit}: {move}, though {kbps} fits in {commit.budget}")


def nobody_is_admitted_to_the_slate(e: Evidence) -> Iterator[str | None]:
    for commit in commits(e):
        for placement in commit.placements:
            if placement.requested and placement.new:
                yield unless(placement.new.kbps, lambda: f"{commit}: {placement}")


def refused_only_when_nothing_makes_room(e: Evidence) -> Iterator[str | None]:
    for commit in commits(e):
        for viewer, channel in commit.refusals:
            priority = e.people[viewer]["priority"]
            cost = commit.ledger.cost_with(viewer, channel, LOWEST, priority - 1) + commit.kept_kbps(priority)
            wanted = _wanted_above(e, commit, priority) if cost <= commit.budget else 0
            if cost < math.inf:
                yield unless(
                    cost + wanted > commit.budget * (USABLE if wanted else 1),
                    lambda: f"{commit}: viewer {viewer} was refused, yet {cost + wanted} of {commit.budget} would do",
                )


def freed_room_goes_to_higher_ones_first(e: Evidence) -> Iterator[str | None]:
    """While a viewer is passed over, lower priorities may spend more beyond their lowest tiers only what it leaves."""
    for commit in commits(e):
        for priority in (1, 2, 3):
            takers = [p for p in commit.placements if p.new and p.new.priority > priority and _gains(p, p.new)]
            if takers:
                robbed = next(_robbed(e, commit, priority, takers), None)
                yield unless(not robbed, lambda: f"{commit}: the room for viewer {robbed} went to {takers[0]}")


def _gains(placement: Placement, new: Seat) -> bool:
    return new.kbps > max(LOWEST, placement.old.kbps if placement.old and placement.is_move else 0)


def _robbed(e: Evidence, commit: Commit, priority: int, takers: list[Placement]) -> Iterator[int]:
    ledger = commit.ledger
    if (load := ledger.cost()) + TIERS[-1] <= USABLE * commit.budget:
        return
    luxury = load - ledger.cost(priority)
    with undone(commit, takers):
        taken = load > ledger.cost() and luxury > ledger.cost() - ledger.cost(priority)
    for viewer, seat in list(ledger.seats.items()) if taken else ():
        if seat.priority == priority and seat.kbps < _goal_kbps(e, viewer) and _surely_fresh(e, viewer, commit):
            kbps = better_tier(e, commit, viewer, TIERS[-1])
            if kbps and ledger.cost_with(viewer, seat.channel, kbps) > max(USABLE * commit.budget, load):
                yield viewer


@contextlib.contextmanager
def undone(commit: Commit, placements: list[Placement]) -> Iterator[None]:
    for placement in placements:
        commit.ledger.put(placement.viewer, placement.old)
    yield
    for placement in placements:
        commit.ledger.put(placement.viewer, placement.new)


def _goal_kbps(e: Evidence, viewer: int) -> int:
    return network.GOAL_KBPS[e.people[viewer]["device"]]


def _wanted_above(e: Evidence, commit: Commit, priority: int) -> int:
    """All the groups that higher priorities could be waiting for."""
    higher: list[tuple[int, Seat]] = [item for item in commit.ledger.seats.items() if item[1].priority < priority]
    groups = {(seat.channel, k) for v, seat in higher for k in TIERS if seat.kbps < k <= _goal_kbps(e, v)}
    return sum(kbps for _, kbps in groups)


def _surely_fresh(e: Evidence, viewer: int, commit: Commit) -> bool:
    """Whether the viewer has reported an ample link on time for longer than any filter or delay on the way."""
    person, start, end = e.people[viewer], commit.decided_after - 7, commit.state.t
    if person["habit"] != "steady" or any(start < w["t"] for w in e.welcomes[viewer] if w["t"] < end + 7):
        return False
    if any(start < r.settled and r.sent < end for r in e.requests_of[viewer]):
        return False
    troubled = any(f["since"] < end and start < f["t"] for f in e.agent_faults(person["site"]))
    return not troubled and e.stalled(start, end) < 1


CHECKS = {
    nobody_is_lowered_past_a_tier_that_fits: 10,
    nobody_is_admitted_to_the_slate: 1000,
    refused_only_when_nothing_makes_room: 10,
    freed_room_goes_to_higher_ones_first: 10,
}
