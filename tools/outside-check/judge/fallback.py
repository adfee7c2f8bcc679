"""fallback: a site changes its table without a committed record only under the rules of docs/planner.md.

That it fits its budget, is saved before it is told, and outlasts a restart is judged as for any delivery.
An owner's early cut is judged as a fallback.
"""

from __future__ import annotations

import math
from collections.abc import Iterator
from typing import NamedTuple

from judge.budget import link_cuts
from judge.commits import delivered
from judge.durable import CLOCKS_S
from judge.evidence import Evidence, State, unless
from judge.priority import better_tier

LEASE_S = 0.5
READING_S = 1  # for an agent to hear that a link has returned
ANSWER_S = 5


class Cause(NamedTuple):
    sent: float
    by_link: bool


def fallbacks(e: Evidence) -> list[State]:
    """The deliveries that showed each first. Putting one back on a bad disk makes no new one."""
    return [s for s in e.every_state() if (s.fallback or s.early) and s.before and s.before.rank < s.rank]


def only_records_and_fallbacks_change_a_table(e: Evidence) -> Iterator[str | None]:
    """This is what tells a fallback from a site that changes its table unlawfully."""
    for state in e.every_state():
        if state.before and state.before.rank == state.rank:
            moved = [
                (viewer, old, new) for viewer, old, new in state.changes if not old or not new or old[:3] != new[:3]
            ]
            yield unless(not moved and state.budget == state.before.budget, lambda: f"{state} changed: {moved[:2]}")


def it_only_lowers_or_parks(e: Evidence) -> Iterator[str | None]:
    for state in _seen(e):
        wrong = [
            (viewer, old, new)
            for viewer, old, new in state.changes
            if not (
                old and new and old.channel == new.channel and old.priority == new.priority and new.kbps <= old.kbps
            )
        ]
        yield unless(not wrong and state.budget <= state.before.budget, lambda: f"{state} does more: {wrong[:2]}")


def it_is_numbered_above_the_table(e: Evidence) -> Iterator[str | None]:
    for state in _seen(e):
        numbers = {new.number for _, old, new in state.changes if old and new and old[:3] != new[:3]}
        right = state.version == state.before.version and state.fallback == max(state.before.rank) + 1
        right = not state.before.fallback if state.early else right
        yield unless(right and numbers <= {max(state.rank)}, lambda: f"{state} after {state.before} has {numbers}")


def it_keeps_priority(e: Evidence) -> Iterator[str | None]:
    """It has no measurement, so each viewer's ceiling is the tier that it held."""
    for state in filter(e.is_plain, _seen(e)):
        ledger, cut = delivered(state), state.before.planned_load > state.budget
        for viewer, old, new in state.changes:
            if old and new and new.kbps < old.kbps:
                kbps = better_tier(e, ledger, viewer, old.kbps, state.budget, cut)
                yield unless(not kbps, lambda: f"{state}: viewer {viewer} fell from {old} to {new}, but {kbps} fits")


def it_answers_a_real_cut(e: Evidence) -> Iterator[str | None]:
    for state in fallbacks(e):
        yield unless(_cause(e, state), lambda: f"{state}: no reading or live declaration was of {state.budget} kbit/s")


def it_needs_a_controller_heard_within_500_ms(e: Evidence) -> Iterator[str | None]:
    """A fallback that was found on connecting was made no earlier than its cut."""
    for state in fallbacks(e):
        made = state.accepted if _seen_made(state) else (_cause(e, state) or Cause(0, False)).sent
        away = [f["since"] for f in e.faults("agent", state.site, "cut off", "deafen") if f["since"] < made < f["t"]]
        since = min(away, default=made)
        yield unless(
            made - since <= LEASE_S + CLOCKS_S,
            lambda: f"{state} was made {made - since:.3f} s after the site was cut off",
        )


def it_needs_a_disk(e: Evidence) -> Iterator[str | None]:
    """An early cut may be delivered unsaved. `chain` judges when it is told."""
    for state in (state for state in _seen(e) if not state.early):
        full = any(f["since"] < state.accepted and state.t < f["t"] for f in e.faults("forwarder", state.site, "full"))
        yield unless(not full, lambda: f"{state} cannot have been saved")


def the_controllers_take_it_in(e: Evidence) -> Iterator[str | None]:
    """It ends in time, by a version above its number, and a fallen viewer that then moves is numbered above it."""
    for state in fallbacks(e):
        if state.early:
            taken = min(_taken_in(e, state), e.all("counters")[-1]["t"])
            timely = e.within(state.site, ANSWER_S, state.t, taken, e.outages(state.site))
            yield unless(timely, lambda: f"{state} was in no ledger for {taken - state.t:.1f} s")
            continue
        if not (end := _end(e, state)):
            last = e.all("counters")[-1]["t"]
            yield unless(e.within(state.site, ANSWER_S, state.t, last), lambda: f"{state} never ended")
            continue
        behind = [
            viewer
            for viewer, old, new in end.changes
            if old and new and old.number > state.version and old[1:3] != new[1:3] and new.number <= old.number
        ]
        timely = e.within(state.site, ANSWER_S, state.t, end.t, e.outages(state.site))
        yield unless(
            timely and end.version > state.fallback and not behind,
            lambda: f"{state} was ended by {end}, which left viewers {behind[:3]} behind",
        )


def _seen(e: Evidence) -> list[State]:
    return [state for state in fallbacks(e) if state.follows or state.version == state.before.version]


def _seen_made(state: State) -> bool:
    """Not if it was found on connecting, or put back with a snapshot."""
    return state.link == state.previous_link and not any("rows" in decision for decision in state.decisions)


def _end(e: Evidence, state: State) -> State | None:
    later = e.during(state.site, state.t, math.inf)
    return next((s for s in later if s.current and s.rank > state.rank and not s.fallback), None)


def _taken_in(e: Evidence, state: State) -> float:
    """When a fallback ended, or a ledger was first read that had an early cut."""
    if not state.early:
        return end.t if (end := _end(e, state)) else math.inf
    reads = (x["sent"] for x in e.all("ledger") if x["site"] == state.site and x["version"] >= state.version)
    return min(reads, default=math.inf)


def _cause(e: Evidence, state: State) -> Cause | None:
    """A reading that the agent could take to be the newest, or a declaration that no delivered one has replaced."""
    site, made = state.site, state.accepted if _seen_made(state) else state.before.t
    for reading, end in link_cuts(e):
        if reading["site"] == site and reading["kbps"] == state.budget and reading["t"] <= state.t:
            if made <= end or e.within(site, READING_S, end, made, e.outages(site)):
                return Cause(reading["t"], True)
    calls = [d for d in e.all("declared") if d["site"] == site and not d["late"] and d["sent"] <= state.t]
    applied = max((d["sequence"] for d in calls if d["state"] == "in_force" and d["t"] < made), default=0)
    sent = [d["sent"] for d in calls if d["kbps"] == state.budget and d["sequence"] >= applied]
    sent += [plan["t"] for plan in e.all("plan") if (plan["site"], plan["kbps"]) == (site, state.budget)]
    return Cause(min(sent), False) if sent else None


def hard_cases(e: Evidence) -> dict[str, int]:
    def during(spans: list[dict], moment: float) -> bool:
        return any(span["since"] < moment < span["t"] for span in spans)

    def outlasting(role: str, *whats: str) -> int:
        return sum(any(s.t < f["since"] < end for f in e.faults(role, s.site, *whats)) for s, end in ends)

    made = fallbacks(e)
    ends = [(state, end) for state in made if (end := _taken_in(e, state)) < math.inf]
    by_link = [(state, cause.by_link) for state in made if (cause := _cause(e, state))]
    central = [fault for fault in e.all("fault") if fault["node"].startswith("controller")]
    shrunk = [(r["site"], r["t"]) for r, _ in link_cuts(e) if r["kbps"] < e.during(r["site"], r["t"], r["t"])[0].load]
    return {
        "fallbacks for a link's cut": sum(link for _, link in by_link),
        "fallbacks for an operator's cut as controllers fail": sum(during(central, s.t) for s, x in by_link if not x),
        "fallbacks while the owner is paused": sum(during(e.faults("owner", s.site, "pause"), s.t) for s in made),
        "second fallbacks": sum(any(x.site == s.site and x.t < s.t < end for x, end in ends) for s in made),
        "fallbacks that outlast an agent": outlasting("owner", "kill") + outlasting("agent", "kill"),
        "fallbacks that outlast a forwarder": outlasting("forwarder", "kill"),
        "link cuts at a site that must not fall back for being cut off": sum(
            during(e.faults("agent", site, "cut off"), t - LEASE_S) for site, t in shrunk
        ),
        "link cuts on a full disk": sum(during(e.faults("forwarder", site, "full"), t) for site, t in shrunk),
        "restores": len(e.all("restore")),
    }


CHECKS = {
    only_records_and_fallbacks_change_a_table: 0,
    it_only_lowers_or_parks: 0,
    it_is_numbered_above_the_table: 0,
    it_keeps_priority: 0,
    it_answers_a_real_cut: 0,
    it_needs_a_controller_heard_within_500_ms: 0,
    it_needs_a_disk: 0,
    the_controllers_take_it_in: 0,
}
