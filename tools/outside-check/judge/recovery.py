"""recovery: freed room reaches the passed-over in time, is kept after a refusal, and outlasts an ended cut."""

from __future__ import annotations

from collections.abc import Iterator

import network
from judge.claims import USABLE, goal_kbps, may_claim
from judge.commits import KEPT_S, Commit, Ledger, Seat, commits, delivered
from judge.evidence import Evidence, State, unless
from judge.priority import better_tier
from network import LOWEST, TIERS

HOLD_S = {1: 6, 2: 6, 3: 9, 4: 9}  # docs/planner.md: the longest after a first cut, by priority
RAISE_S = 2
RETURN_S = 10  # in which what waited for a cut-off site has surely arrived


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
                        waited <= limit or waited <= limit + e.stalled(site, since, moment),
                        lambda: f"{commit}: viewer {viewer} at {seat} was passed over for {waited:.1f} s",
                    )
            waiting[site] = {who: waiting[site].get(who, moment) for who in passed_over}


def _passed_over(e: Evidence, commit: Commit) -> Iterator[tuple[int, Seat]]:
    ledger, known = commit.ledger, dict[Seat, bool]()
    room = {p: USABLE * commit.budget - ledger.cost(p) - _claimed_kbps(e, commit, p) for p in network.PRIORITIES}
    for viewer, seat in list(ledger.seats.items()):
        person, (channel, held, priority) = e.people[viewer], seat
        if person["habit"] == "steady" and 0 < held < network.GOAL_KBPS[person["device"]]:
            if seat not in known:
                costs = (ledger.cost_with(viewer, channel, k, priority, only=channel) for k in TIERS if k > held)
                known[seat] = min(costs) - ledger.cost(priority, only=channel) <= room[priority]
            if known[seat]:
                yield viewer, seat


def _claimed_kbps(e: Evidence, commit: Commit, priority: int) -> int:
    """The goals of higher priorities that may be unmeasured, and so keep a claim that they cannot use yet."""
    groups = {
        (seat.channel, goal_kbps(e, viewer))
        for viewer, seat in commit.ledger.seats.items()
        if seat.priority < priority and e.people[viewer]["habit"] != "steady"
        if seat.kbps < goal_kbps(e, viewer) and may_claim(e, viewer, commit)
    }
    return sum(kbps for _, kbps in groups)


def the_parked_resume_at_once(e: Evidence) -> Iterator[str | None]:
    """One case for each spell in which a parked viewer's lowest tier fits. No hold and no kept room delays it."""
    waiting: dict[int, dict[Seat, float]] = {site: {} for site in network.SITES}
    for commit in commits(e):
        ledger, site, moment = commit.ledger, commit.state.site, commit.state.t
        fits = {s for s in ledger.parked() if ledger.cost_with(0, s.channel, LOWEST, 0, s.priority) <= commit.budget}
        for seat in waiting[site].keys() - (() if commit.version == e.states[site][-1].version else fits):
            since = waiting[site][seat]
            yield unless(
                e.within(site, RAISE_S, since, moment, e.outages(site)),
                lambda: f"{commit}: {seat} stayed parked beside its room for {moment - since:.1f} s",
            )
        waiting[site] = {seat: waiting[site].get(seat, moment) for seat in fits}


def room_is_kept_after_a_refusal(e: Evidence) -> Iterator[str | None]:
    """One case for each record that gives lower priorities' requests more channels while a refused one would fit.

    A claim ends when the viewer is admitted or leaves, or its priority or a higher one is admitted to a new channel.
    """
    claims: dict[int, dict[int, tuple[Seat, float]]] = {site: {} for site in network.SITES}
    for commit in commits(e):
        ledger, standing = commit.ledger, claims[commit.state.site]
        asked = {p.viewer: p for p in commit.placements if p.requested}
        with ledger.supposing({viewer: p.old for viewer, p in asked.items()}):
            opened = [p.new.priority for p in asked.values() if p.new and not ledger.cost(0, only=p.new.channel)]
        for viewer, (seat, since) in list(standing.items()):
            lower = [p for p in asked.values() if p.new and p.new.priority > seat.priority]
            if viewer in asked or min(opened, default=5) <= seat.priority or commit.state.accepted > since + KEPT_S:
                del standing[viewer]
            elif lower and not ledger.cost(0, only=seat.channel):
                with ledger.supposing({p.viewer: p.old for p in lower}):
                    fitted, floor = ledger.cost_with(viewer, seat.channel, LOWEST, 0) <= commit.budget, ledger.cost(0)
                if fitted and ledger.cost(0) > floor:
                    yield unless(
                        ledger.cost_with(viewer, seat.channel, LOWEST, 0) <= commit.budget,
                        lambda: f"{commit}: viewer {viewer}, refused at {since:.3f}, lost its room to {lower[:3]}",
                    )
        standing.update({viewer: (seat, commit.decided_after) for viewer, seat in commit.refusals})


def ended_cuts_move_nobody(e: Evidence) -> Iterator[str | None]:
    """A cut that is declared and lifted while its site is cut off is never delivered, and lowers nobody."""
    for site, calls in e.by("site", "declared").items():
        for away in e.faults("agent", site, "cut off", "deafen"):
            unheard = [d for d in calls if away["since"] < d["sent"] and not d["late"]]
            taken = [d for d in unheard if d["t"] < away["t"] and d["state"] == "pending"]
            before, *after = e.during(site, away["t"], away["t"] + RETURN_S)
            for cut in (d for d in taken if after and d["kbps"] < before.planned_load):
                later = [d["kbps"] for d in unheard if d["sequence"] > cut["sequence"] and d["sent"] < after[-1].t]
                if later and any(d["sequence"] > cut["sequence"] for d in taken) and min(later) > cut["kbps"]:
                    harm = next(_harm(e, after, cut), None)
                    yield unless(not harm, lambda: f"{harm}, for a cut to {cut['kbps']} that had ended")


def _harm(e: Evidence, states: list[State], cut: dict) -> Iterator[str]:
    first = next((state for state in states if state.decisions), None)
    for state in states:
        if state.budget == cut["kbps"]:
            yield f"{state} was delivered"
        if state is first and e.is_plain(state):
            after, last = _after_each_record(e, state), (delivered(state), state.budget)
            for viewer, old, new in state.changes:
                ample = e.people[viewer]["habit"] != "swinging"
                if ample and old and new and old.channel == new.channel and new.kbps < old.kbps:
                    ledger, budget = after.get(new.number, last)
                    asked = e.asking(viewer, state.t - 0.01, state.t)
                    if not asked and better_tier(e, ledger, viewer, old.kbps, budget, to_fit_a_cut=True):
                        yield f"{state} lowered viewer {viewer} from {old} to {new}"


def _after_each_record(e: Evidence, state: State) -> dict[int, tuple[Ledger, int]]:
    """The site and its budget after each record of a delivery."""
    made = (commit for commit in commits(e) if commit.state is state)
    return {commit.version: (Ledger(commit.ledger.seats), commit.budget) for commit in made}


CHECKS = {
    the_passed_over_are_raised_in_time: 0,
    the_parked_resume_at_once: 0,
    room_is_kept_after_a_refusal: 0,
    ended_cuts_move_nobody: 0,
}
