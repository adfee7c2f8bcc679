"""overrides: a viewer has its ticket's priority, or the one that the operator has put above it."""

from __future__ import annotations

import math
from collections.abc import Iterator

from judge.evidence import Evidence, unless

APPLY_S = 5


def deliveries_carry_the_right_priority(e: Evidence) -> Iterator[str | None]:
    """A call may count from when it is sent, and must within 5 s of its answer."""
    overrides = e.by("viewer", "override")
    for state in e.every_state():
        for viewer, old, new in state.changes:
            if new and viewer not in overrides and (not old or old.priority != new.priority):
                yield unless(new.priority == e.people[viewer]["priority"], lambda: f"{state}: viewer {viewer} is {new}")
    for viewer, calls in overrides.items():
        site, spells = calls[0]["site"], _spells(e, viewer, calls)
        wrong = (
            state
            for state in e.states[site]
            if state.current and viewer in state.table
            if not any(
                priority == state.table[viewer].priority
                and start <= state.t
                and e.within(site, APPLY_S, end, max(end, state.t), e.outages(site))
                for priority, start, end in reversed(spells)
            )
        )
        first = next(wrong, None)
        yield unless(not first, lambda: f"{first}: viewer {viewer} has the wrong priority; it was given {spells}")


def in_force_overrides_are_in_the_ledger(e: Evidence) -> Iterator[str | None]:
    ledgers = e.by("site", "ledger")
    for viewer, calls in e.by("viewer", "override").items():
        for call, end in zip(calls, [later["sent"] for later in calls[1:]] + [math.inf]):
            if call["state"] == "in_force":
                due = call["priority"] or e.people[viewer]["priority"]
                reads = (read for read in ledgers[call["site"]] if call["t"] < read["sent"] and read["t"] < end)
                wrong = [read["t"] for read in reads for row in read["rows"] if row[0] == viewer and row[5] != due]
                yield unless(not wrong, lambda: f"{wrong[0]:.3f} viewer {viewer}: not {due}, as at {call['t']:.3f}")


def _spells(e: Evidence, viewer: int, calls: list[dict]) -> list[tuple[int, float, float]]:
    """Each priority, from when it was asked for until the next call was answered."""
    ticket = e.people[viewer]["priority"]
    starts = [(ticket, 0.0), *((call["priority"] or ticket, call["sent"]) for call in calls)]
    ends = [*(call["t"] for call in calls), e.states[calls[0]["site"]][-1].t]
    return [(priority, start, end) for (priority, start), end in zip(starts, ends)]


CHECKS = {deliveries_carry_the_right_priority: 1000, in_force_overrides_are_in_the_ledger: 0}
