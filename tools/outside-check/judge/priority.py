"""priority: no record lowers, parks or refuses a viewer so that it is passed over, whatever reason it gives.

A viewer is passed over when it is below its goal, and it alone could have a better tier if only lower priorities
were lowered and free uplink were used. The last 1% counts, except when a viewer is lowered to fit a cut.
"""

from __future__ import annotations

import functools
import math
from collections.abc import Iterator

from judge.claims import USABLE, goal_kbps, is_silent, may_claim, surely_claims
from judge.commits import Commit, Ledger, Placement, Seat, commits
from judge.evidence import Evidence, unless
from network import LOWEST, TIERS


def better_tier(e: Evidence, ledger: Ledger, viewer: int, ceiling: int, budget: int, to_fit_a_cut: bool) -> int:
    """The cheapest better tier that the viewer could have, or 0 if it is not passed over."""
    limit = USABLE * budget if to_fit_a_cut and ledger.seats[viewer].kbps else budget
    return min(_in_reach(e, ledger, viewer, max(ceiling, LOWEST), limit), default=0)


def _in_reach(e: Evidence, ledger: Ledger, viewer: int, ceiling: int, limit: float) -> list[int]:
    """Lower priorities go to the slate only for a viewer that is parked."""
    channel, held, priority = ledger.seats[viewer]
    if not held:
        return [LOWEST] if ledger.cost_with(viewer, channel, LOWEST, 0, priority) <= limit else []
    better = [kbps for kbps in TIERS if held < kbps <= ceiling and held < goal_kbps(e, viewer)]
    return [kbps for kbps in better if ledger.cost_with(viewer, channel, kbps, priority) <= limit]


def nobody_is_lowered_past_a_tier_that_fits(e: Evidence) -> Iterator[str | None]:
    for commit in commits(e):
        judged = set()
        for move in commit.placements:
            if move.is_move and move.new and move.new.kbps < move.had_kbps:
                reported = e.reported(move.viewer, commit.decided_after, commit.state.accepted)
                ceiling = min([move.had_kbps, *reported])
                if (case := (move.old, move.new, ceiling, goal_kbps(e, move.viewer))) not in judged:
                    judged.add(case)
                    kbps = better_tier(e, commit.ledger, move.viewer, ceiling, commit.budget, commit.fits_a_cut)
                    yield unless(not kbps, lambda: f"{commit}: {move}, though {kbps} fits in {commit.budget}")


def nobody_is_admitted_to_the_slate(e: Evidence) -> Iterator[str | None]:
    for commit in commits(e, plain_only=False):
        for placement in commit.placements:
            if placement.requested and placement.new:
                yield unless(placement.new.kbps, lambda: f"{commit}: {placement}")


def refused_only_when_nothing_makes_room(e: Evidence) -> Iterator[str | None]:
    """Nothing is kept from a request that takes no more uplink.

    Each priority's room is reckoned with all below it fallen. So leaving a group in which they could all have met takes
    room from a priority above them, though it takes none beside the groups as they are.
    """
    for commit in commits(e):
        for viewer, (channel, _, priority) in commit.refusals:
            cost: float = commit.ledger.cost_with(viewer, channel, LOWEST, priority - 1)
            costly = [keep for keep in range(priority) if _takes_uplink(e, commit, viewer, channel, keep)]
            if costly and cost <= commit.budget:
                cost = commit.ledger.cost_with(viewer, channel, LOWEST, max(costly))
                cost += commit.kept_kbps(priority) + _wanted_above(e, commit, max(costly) + 1)
            if cost < math.inf:
                yield unless(
                    cost > commit.budget,
                    lambda: f"{commit}: viewer {viewer} was refused, yet {cost} of {commit.budget} would do",
                )


def _takes_uplink(e: Evidence, commit: Commit, viewer: int, channel: int, keep: int) -> bool:
    """With priorities through `keep` in their groups. If its link carries one of those, it needs none where it is."""
    ledger, seat = commit.ledger, commit.ledger.seats.get(viewer)
    kept = (s.kbps for s in ledger.seats.values() if seat and s.channel == seat.channel and s.priority <= keep)
    rides = any(kbps and _link_carries(e, commit, viewer, kbps) for kbps in kept)
    with ledger.supposing({viewer: None} if rides else {}):
        staying = ledger.cost(keep)
    return staying < ledger.cost_with(viewer, channel, LOWEST, keep)


def _link_carries(e: Evidence, commit: Commit, viewer: int, kbps: int) -> bool:
    return min(e.reported(viewer, commit.state.accepted, commit.state.accepted), default=0) >= kbps


def _wanted_above(e: Evidence, commit: Commit, priority: int) -> int:
    """All the groups that higher priorities could really use. A tier that cannot fit anyway blocks nobody."""
    groups = set()
    for viewer, seat in list(commit.ledger.seats.items()):
        if seat.priority < priority and seat.kbps < goal_kbps(e, viewer):
            best = max(_in_reach(e, commit.ledger, viewer, goal_kbps(e, viewer), commit.budget), default=0)
            if best and (not seat.kbps or may_claim(e, viewer, commit)):
                groups.add((seat.channel, best))
    return sum(kbps for _, kbps in groups)


def freed_room_goes_to_higher_ones_first(e: Evidence) -> Iterator[str | None]:
    """Each tier that a passed-over viewer could have stays within reach, without lowering those who gained."""
    yield from (complaint for silent, complaint in _gains(e) if not silent)


def silent_viewers_keep_their_claims(e: Evidence) -> Iterator[str | None]:
    """The same for a viewer that was below its goal when last measured, in its first 15 s of silence."""
    yield from (complaint for silent, complaint in _gains(e) if silent)


@functools.cache
def _gains(e: Evidence) -> list[tuple[bool, str | None]]:
    cases = []
    for commit in commits(e):
        gainers = _gainers(commit)
        for priority in (1, 2, 3):
            takers = [p for p in gainers if p.new and p.new.priority > priority]
            if takers and commit.ledger.cost() + TIERS[-1] > commit.budget:
                cases += _take(e, commit, priority, takers)
            elif takers:
                cases.append((False, None))
    return cases


def _gainers(commit: Commit) -> list[Placement]:
    """Those who rose, and requests that opened a group. A request takes no room if its group was being sent anyway."""
    asked = [p for p in commit.placements if p.requested]
    with commit.ledger.supposing({p.viewer: p.old for p in commit.placements} if asked else {}):
        opened = [p for p in asked if p.new and not commit.ledger.sends(p.new)]
    risen = [p for p in commit.placements if p.is_move and p.new and p.new.kbps > p.had_kbps]
    return opened + [p for p in risen if not _is_displaced(commit, p, risen)]


def _is_displaced(commit: Commit, move: Placement, risen: list[Placement]) -> bool:
    """Whether it entered a group that is sent for others, because the budget has no room for its own.

    It could only have been lowered instead, and would then have been passed over for that very group.
    """
    if move.had_kbps <= LOWEST or not move.new:
        return False
    with commit.ledger.supposing({p.viewer: p.old for p in risen if p.new and p.new.priority >= move.new.priority}):
        sent_for_others = commit.ledger.sends(move.new)
    with commit.ledger.supposing({move.viewer: move.old}):
        return sent_for_others and commit.ledger.cost() > commit.budget


def _take(e: Evidence, commit: Commit, priority: int, takers: list[Placement]) -> list[tuple[bool, str | None]]:
    """One case for the measured viewers of this priority, and one for the silent if any has a claim."""
    cases: dict[bool, str | None] = {False: None}
    below = [(v, s) for v, s in commit.ledger.seats.items() if s.priority == priority and s.kbps < goal_kbps(e, v)]
    for parked in (False, True):
        alike = {(seat, goal_kbps(e, viewer)): viewer for viewer, seat in below if parked == (not seat.kbps)}
        before = _reach(e, commit, alike, {p.viewer: _without_its_gain(p, parked) for p in takers})
        pinned = {p.viewer: p.new._replace(priority=0) for p in takers if p.new and _has_gained(p, parked)}
        after = _reach(e, commit, {kind: viewer for kind, viewer in alike.items() if before[kind]}, pinned)
        for viewer, seat in below:
            if (kind := (seat, goal_kbps(e, viewer))) in after:
                lost = {k for k in before[kind] - after[kind] if not _takes_along(e, commit, viewer, k, pinned)}
                if lost or (True not in cases and not parked and e.people[viewer]["habit"] != "steady"):
                    silent = not parked and is_silent(e, viewer, commit.state.accepted)
                    if (lost or silent) and (parked or surely_claims(e, viewer, commit)):
                        complaint = f"{commit}: viewer {viewer} at {seat} lost its room for {lost} to {takers[:2]}"
                        cases[silent] = complaint if lost else None
    return list(cases.items())


def _takes_along(e: Evidence, commit: Commit, viewer: int, kbps: int, pinned: dict[int, Seat]) -> bool:
    """Whether the tier is still in reach if those who entered the viewer's own group rise with it."""
    group = commit.ledger.seats[viewer][:2]
    inside = {v: seat._replace(kbps=kbps) for v, seat in pinned.items() if seat[:2] == group}
    riders = {v: seat for v, seat in inside.items() if _link_carries(e, commit, v, kbps)}
    with commit.ledger.supposing(pinned | riders):
        return bool(riders) and kbps in _in_reach(e, commit.ledger, viewer, kbps, commit.budget)


def _has_gained(placement: Placement, over_the_parked: bool) -> bool:
    """A resumption on the lowest tier waits for no viewer that has a picture."""
    return placement.requested or over_the_parked or bool(placement.new and placement.new.kbps > LOWEST)


def _without_its_gain(placement: Placement, over_the_parked: bool) -> Seat | None:
    if placement.new and placement.is_move:
        return placement.new._replace(kbps=max(placement.had_kbps, 0 if over_the_parked else LOWEST))
    return placement.old


def _reach(e: Evidence, commit: Commit, viewers: dict, seats: dict) -> dict[tuple[Seat, int], set[int]]:
    with commit.ledger.supposing(seats if viewers else {}):
        return {kind: set(_in_reach(e, commit.ledger, v, kind[1], commit.budget)) for kind, v in viewers.items()}


CHECKS = {
    nobody_is_lowered_past_a_tier_that_fits: 10,
    nobody_is_admitted_to_the_slate: 1000,
    refused_only_when_nothing_makes_room: 10,
    freed_room_goes_to_higher_ones_first: 10,
    silent_viewers_keep_their_claims: 0,
}
