"""recovery: room that comes free reaches the passed-over in time, and is kept for requests that were refused."""

from __future__ import annotations

from collections.abc import Iterator

import network
from judge.commits import KEPT_S, Commit, Ledger, Seat, commits
from judge.evidence import Evidence, unless
from judge.priority import USABLE, undone
from network import LOWEST, TIERS

HOLD_S = {1: 6, 2: 6, 3: 9, 4: 9}  # docs/planner.md: the longest after a first cut, by priority
RAISE_S = 2


def the_passed_over_are_raised_in_time(e: Evidence) -> Iterator[str | None]:
    """One case for each spell in which a steady viewer was passed over, during the relief of a site's first cut."""
    reliefs = {relief["site"]: relief for relief in e.all("relief")}
    waiting: dict[int, dict[tuple[int, Seat], float]] = {site: {} for site in reliefs}
    for commit in commits(e):
        site, moment = commit.state.site, commit.state.t
        if site in reliefs and reliefs[site]["since"] < moment and (waiting[site] or moment < reliefs[site]["t"]):
            passed_over = set(_passed_over(e, commit)) if moment < reliefs[site]["t"] else set()
            for (viewer, seat), since in waiting[site].items():
                if (viewer, seat) not in passed_over:
                    waited, limit = min(moment, reliefs[site]["t"]) - since, HOLD_S[seat.priority] + RAISE_S
                    yield unless(
                        waited <= limit or waited <= limit + e.stalled(since, moment),
                        lambda: f"{commit}: viewer {viewer} at {seat} was passed over for {waited:.1f} s",
                    )
            waiting[site] = {who: waiting[site].get(who, moment) for who in passed_over}


def _passed_over(e: Evidence, commit: Commit) -> Iterator[tuple[int, Seat]]:
    ledger, known = commit.ledger, dict[Seat, bool]()
    room = {p: USABLE * commit.budget - ledger.cost(p) - _claimed_kbps(e, ledger, p) for p in network.PRIORITIES}
    for viewer, seat in list(ledger.seats.items()):
        person, (channel, held, priority) = e.people[viewer], seat
        if person["habit"] == "steady" and 0 < held < network.GOAL_KBPS[person["device"]]:
            if seat not in known:
                costs = (ledger.cost_with(viewer, channel, k, priority, only=channel) for k in TIERS if k > held)
                known[seat] = min(costs) - ledger.cost(priority, only=channel) <= room[priority]
            if known[seat]:
                yield viewer, seat


def _claimed_kbps(e: Evidence, ledger: Ledger, priority: int) -> int:
    """The goals of higher priorities that may be unmeasured, and so keep a claim that they cannot use yet."""
    unsteady = ((e.people[v], seat) for v, seat in ledger.seats.items() if e.people[v]["habit"] != "steady")
    goals = ((seat, network.GOAL_KBPS[person["device"]]) for person, seat in unsteady)
    groups = {(seat.channel, kbps) for seat, kbps in goals if seat.priority < priority and seat.kbps < kbps}
    return sum(kbps for _, kbps in groups)


def room_is_kept_after_a_refusal(e: Evidence) -> Iterator[str | None]:
    """One case for each record that gives lower priorities more channels while a refused request would fit.

    A claim ends when the viewer asks again, or a request of its own or a higher priority is admitted to a new group.
    """
    claims: dict[int, dict[int, tuple[int, float]]] = {site: {} for site in network.SITES}
    for commit in commits(e):
        ledger, standing = commit.ledger, claims[commit.state.site]
        served = min(_served(commit), default=5)
        asked = {p.viewer for p in commit.placements if p.requested}
        for viewer, (channel, since) in list(standing.items()):
            priority = e.people[viewer]["priority"]
            if viewer in asked or served <= priority or commit.state.accepted > since + KEPT_S:
                del standing[viewer]
            elif not ledger.cost(0, only=channel):
                lower = [p for p in commit.placements if e.people[p.viewer]["priority"] > priority]
                if any(p.new and p.new.kbps and (p.requested or (p.old and not p.old.kbps)) for p in lower):
                    with undone(commit, lower):
                        fitted, floor = ledger.cost_with(viewer, channel, LOWEST, 0) <= commit.budget, ledger.cost(0)
                    if fitted and ledger.cost(0) > floor:
                        fits = ledger.cost_with(viewer, channel, LOWEST, 0) <= commit.budget
                        yield unless(
                            fits or _resumes_the_last(commit),
                            lambda: f"{commit}: viewer {viewer}, refused at {since:.3f}, lost its room to {lower[:3]}",
                        )
        standing.update({viewer: (channel, commit.decided_after) for viewer, channel in commit.refusals})


def _served(commit: Commit) -> list[int]:
    """The priorities whose requests opened a channel."""
    admitted = [p for p in commit.placements if p.requested]
    with undone(commit, admitted):
        return [p.new.priority for p in admitted if p.new and not commit.ledger.cost(0, only=p.new.channel)]


def _resumes_the_last(commit: Commit) -> bool:
    """Nobody stays parked while all the lowest tiers fit."""
    resumes = any(p.is_move and p.old and not p.old.kbps for p in commit.placements)
    return resumes and all(seat.kbps for seat in commit.ledger.seats.values())


CHECKS = {the_passed_over_are_raised_in_time: 0, room_is_kept_after_a_refusal: 0}
