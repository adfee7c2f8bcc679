"""chain: what must hold of the records that a site writes, as docs/internals/chain.md describes."""

from __future__ import annotations

import bisect
import math
from collections.abc import Iterator

from judge.evidence import Evidence, State, unless
from network import LOWEST

BIND_S = 5


def records_follow_what_was_delivered(e: Evidence) -> Iterator[str | None]:
    """The versions between a record and its parent are void, and change nothing."""
    for state in _installs(e):
        steps, last_step = _steps(state), state.before
        before = [last_step.version, *(step["version"] for step in steps)]
        wrong = [step["version"] for step, last in zip(steps, before) if "changes" in step and step["parent"] != last]
        yield unless(not wrong and state.version == before[-1], lambda: f"{state} after {state.before}: {wrong}")


def nobody_hears_of_a_void_version(e: Evidence) -> Iterator[str | None]:
    heard = sorted({(e.people[told["viewer"]]["site"], told["place"][0]) for told in e.all("assigned")})
    for state in _installs(e):
        last, versions = max(state.before.rank), {step["version"] for step in _steps(state)}
        if state.version - last > len(versions):
            start, end = (bisect.bisect(heard, (state.site, version)) for version in (last, state.version))
            told = [number for _, number in heard[start:end] if number not in versions]
            yield unless(not told, lambda: f"{state} skipped {told}, of which a viewer had heard")


def an_opening_renumbers_all_and_raises_nobody(e: Evidence) -> Iterator[str | None]:
    """After a forwarder's restart it may deliver a raise that was stored before."""
    for state in _installs(e):
        if "rows" in state.decisions[0]:
            wrong = [viewer for viewer, held in state.table.items() if held.number <= max(state.before.rank)]
            wrong += [
                viewer
                for viewer, old, new in state.changes
                if old and new and old.channel == new.channel and new.kbps > max(old.kbps, LOWEST, *e.stored_on(viewer, state))
            ]
            yield unless(not wrong, lambda: f"{state} gives viewer {wrong[0]} {state.table[wrong[0]]}")


def what_was_delivered_is_stored(e: Evidence) -> Iterator[str | None]:
    """A ledger that is older than a delivered record shows that record's moves as unconfirmed."""
    for site, ledgers in e.by("site", "ledger").items():
        records = [(s.t, d) for s in e.states[site] if s.current for d in s.decisions if d.get("parent")]
        times, versions = [t for t, _ in records], [record["version"] for _, record in records]
        for ledger in ledgers:
            later = records[bisect.bisect(versions, ledger["version"]) : bisect.bisect(times, ledger["sent"])]
            stored = (record for _, record in later if not record["early"])
            places = {viewer: (channel, kbps) for record in stored for viewer, channel, kbps, *_ in record["changes"]}
            rows = {viewer: (channel, kbps) for viewer, _, channel, kbps, *_ in ledger["rows"]}
            lost = {v for v, place in places.items() if place != rows.get(v, (0, 0))} - set(ledger["unconfirmed"])
            yield unless(not lost, lambda: f"{ledger['sent']:.3f} site {site} lacks moves of {sorted(lost)[:3]}")


def an_unsaved_cut_is_told_only_once_stored(e: Evidence) -> Iterator[str | None]:
    """One that is made on a full disk, while no controller can hear the site, is on no disk until either ends."""
    for state in (state for state in _installs(e) if state.early):
        faults = e.faults("forwarder", state.site, "full"), e.faults("agent", state.site, "cut off", "mute")
        kept = min(max((f["t"] for f in kind if f["since"] < state.accepted), default=0) for kind in faults)
        told = (a for viewer, *_ in state.changes for a in e.heard[viewer] if a["place"][0] == state.version)
        yield unless(all(a["t"] >= kept for a in told), lambda: f"{state} was told while it was on no disk")


def pending_declarations_bind(e: Evidence) -> Iterator[str | None]:
    """They bind the load from the first record for a later request, and the budget after 5 s of service."""
    for site, calls in e.by("site", "declared").items():
        calls = [d for d in calls if not d["late"]]
        for d in (d for d in calls if d["state"] == "pending"):
            ends = [n["sent"] for n in calls if n["sequence"] > d["sequence"]]
            end = min([*ends, *(r["since"] for r in e.all("restore") if d["sent"] < r["t"])], default=math.inf)
            states = [s for s in e.during(site, d["t"], end) if s.current and d["t"] < s.t]
            first = next((s.version for s in states if _settles_a_request_after(e, s, d["t"])), math.inf)
            over = [s for s in states if s.version >= first and s.planned_load > d["kbps"]]
            over += [s for s in states if s.budget > d["kbps"] and _long_served(e, s, d["t"])]
            if states:
                yield unless(not over, lambda: f"{over[0]} broke {d['kbps']} kbit/s, pending at {d['t']:.3f}")


def _settles_a_request_after(e: Evidence, state: State, moment: float) -> bool:
    rows = (row for d in state.decisions for row in (*d.get("changes", ()), *d.get("refusals", ())))
    return any((request := e.requests.get((viewer, key))) and request.sent > moment for viewer, *_, key, _ in rows)


def _long_served(e: Evidence, state: State, since: float) -> bool:
    return not e.within(state.site, BIND_S, since, state.t, e.outages(state.site))


def _installs(e: Evidence) -> Iterator[State]:
    return (s for s in e.every_state() if s.follows and s.decisions and s.version > s.before.version)


def _steps(state: State) -> list[dict]:
    return [d for d in state.decisions if "rows" in d or d["parent"] or d["changes"] or d["refusals"]]


CHECKS = {
    records_follow_what_was_delivered: 1000,
    nobody_hears_of_a_void_version: 0,
    an_opening_renumbers_all_and_raises_nobody: 0,
    what_was_delivered_is_stored: 50,
    an_unsaved_cut_is_told_only_once_stored: 0,
    pending_declarations_bind: 0,
}
