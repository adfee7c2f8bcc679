"""orders: planned cuts, reserves, packages and stops do what the manual says, and no more."""

from __future__ import annotations

from collections.abc import Iterator

import network
from judge.evidence import Evidence, State, unless
from network import ADMITTED, LOWEST

APPLY_S = 5
FITTED_S = 15  # before a planned cut's start
CLOCKS_S = 0.05


def planned_cuts_keep_their_times(e: Evidence) -> Iterator[str | None]:
    """None binds over 15 s early, or long after its end. One that was taken is fitted by its start, and stays."""
    taken = {(plan["site"], plan["kbps"]) for plan in e.all("plan taken")}
    for plan in e.all("plan"):
        site, kbps, due, end = plan["site"], plan["kbps"], plan["start"] - FITTED_S, plan["end"]
        wrong = []
        for state, until in _spells(e, site):
            if state.budget == kbps:
                right = due - CLOCKS_S <= state.t and e.within(site, APPLY_S, end, max(end, until), e.outages(site))
            else:
                fits = state.budget < kbps or (site, kbps) not in taken or state.t > end - CLOCKS_S
                right = fits or e.within(site, FITTED_S, due, min(until, end), e.outages(site))
            wrong += [] if right else [state]
        yield unless(not wrong, lambda: f"{wrong[0]} has a budget of {wrong[0].budget}, against {plan}")


def a_reserve_is_kept_while_it_fits(e: Evidence) -> Iterator[str | None]:
    """Its lowest tier, which waits for no hold."""
    for order in e.all("reserve"):
        for state in e.every_state():
            if state.current and state.site in network.RESERVING_SITES:
                if not e.within(state.site, APPLY_S, order["t"], max(order["t"], state.t), e.outages(state.site)):
                    kept = (order["channel"], LOWEST) in state.reserved
                    fits = _lowest_tiers_kbps(state, order["channel"]) <= state.budget
                    yield unless(kept or not fits, lambda: f"{state} has room for the reserve, but lacks it")


def nobody_is_parked_while_the_lowest_tiers_fit(e: Evidence) -> Iterator[str | None]:
    for state in e.every_state():
        parked = [viewer for viewer, old, new in state.changes if old and old.kbps and new and not new.kbps]
        # An install of several records may hold a cut and its end.
        budget = min([state.budget, *(d["budget"] for d in state.decisions if d.get("parent"))])
        if parked and state.follows:
            yield unless(_lowest_tiers_kbps(state) > budget, lambda: f"{state} parked {parked[:3]} under {budget}")


def packages_decide_what_a_viewer_may_ask_for(e: Evidence) -> Iterator[str | None]:
    for request in e.requests.values():
        limited = e.people[request.viewer].get("packages")
        allowed = not (limited and request.channel) or request.channel in network.PACKAGE_CHANNELS
        if request.outcome == ADMITTED and limited:
            yield unless(allowed, lambda: f"{request} and was admitted, outside its package")
        elif request.final and request.final["reason"] == network.NOT_ENTITLED:
            yield unless(not allowed, lambda: f"{request} and was refused, though it is entitled")


def just_the_stopped_are_shut_out(e: Evidence) -> Iterator[str | None]:
    for stop in e.all("stop"):
        site, viewer = stop["site"], stop["viewer"]
        held = [until for state, until in _spells(e, site) if viewer in state.table and stop["t"] < until]
        late = [t for t in held[-1:] if not e.within(site, APPLY_S, stop["t"], t, e.outages(site))]
        if stop["state"] != "pending":
            late += [r.sent for r in e.requests_of[viewer] if r.channel and r.outcome == ADMITTED and stop["t"] < r.sent]
        yield unless(not late, lambda: f"{late[0]:.3f} viewer {viewer} still watched, after {stop}")
    for request in e.requests.values():
        if request.final and request.final["reason"] == network.STOPPED:
            yield unless(e.was_stopped(request.viewer, request.settled), lambda: f"{request}, and nobody had stopped it")


def _spells(e: Evidence, site: int) -> Iterator[tuple[State, float]]:
    """Each current state, and its end."""
    states = [state for state in e.states[site] if state.current]
    return zip(states, [state.t for state in states[1:]] + [max(states[-1].t, e.all("counters")[-1]["t"])])


def _lowest_tiers_kbps(state: State, *more: int) -> int:
    return LOWEST * len({*more, *(held.channel for held in state.table.values())})


CHECKS = {
    planned_cuts_keep_their_times: 0,
    a_reserve_is_kept_while_it_fits: 0,
    nobody_is_parked_while_the_lowest_tiers_fit: 0,
    packages_decide_what_a_viewer_may_ask_for: 0,
    just_the_stopped_are_shut_out: 0,
}
