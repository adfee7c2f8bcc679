"""durable: what anyone has heard is never lost or rewritten, and viewers are told of every change."""

from __future__ import annotations

import bisect
import itertools
import math
from collections.abc import Iterator

from judge.evidence import Evidence, unless

REFILL_S = TELL_S = 5
CLOCKS_S = 0.001  # the forwarder's clock is mapped by the least lag seen


def numbers_mean_one_place(e):
    places = {}
    sightings = [(a["viewer"], *a["place"]) for a in e.all("assigned")]
    sightings += [tuple(row[:4]) for delivery in e.all("delivery") for row in delivery["rows"]]
    sightings += [tuple(row[:4]) for x in e.all("ledger") for row in x["rows"]]
    for viewer, number, channel, kbps in set(sightings):
        if channel:
            places.setdefault((viewer, number), []).append((channel, kbps))
    for (viewer, number), seen in places.items():
        yield unless(len(seen) == 1, lambda: f"viewer {viewer}'s assignment {number} was each of {seen}")


def nothing_is_told_before_it_is_saved(e: Evidence) -> Iterator[str | None]:
    """A forwarder delivers what it has saved. One that was killed may not have shown its last deliveries."""
    for site, states in e.states.items():
        shown = [state for state in states if state.current]
        highest = list(itertools.accumulate((max(state.rank) for state in shown), max))
        for viewer in (viewer for viewer, person in e.people.items() if person["site"] == site):
            for told in e.heard[viewer]:
                first = bisect.bisect_left(highest, told["place"][0])
                if first == len(shown) or shown[first].follows:
                    yield unless(
                        first < len(shown) and shown[first].t <= told["t"] + CLOCKS_S,
                        lambda: f"{told['t']:.3f} viewer {viewer} heard of {told['place']} before it was delivered",
                    )


def ledger_keeps_what_was_heard(e):
    """The newest deliveries may still be in the tail, and `chain` looks for them there."""
    known = {}  # site: (time, version) of everything that the controllers have shown
    for x in e.all("ledger") + e.all("declared"):
        known.setdefault(x["site"], []).append((x["t"], x["version"]))
    for site, ledgers in e.by("site", "ledger").items():
        shown, at, highest = sorted(known[site]), 0, 0
        for ledger in sorted(ledgers, key=lambda ledger: ledger["sent"]):
            while at < len(shown) and shown[at][0] < ledger["sent"]:
                highest, at = max(highest, shown[at][1]), at + 1
            yield unless(
                ledger["version"] >= highest,
                lambda: f"{ledger['sent']:.3f} site {site}: ledger at {ledger['version']} after {highest} was seen",
            )


def forwarder_matches_the_ledger(e):
    states = {(state.site, state.version): state for state in e.every_state() if not state.fallback}
    for ledger in e.all("ledger"):
        if state := states.get((ledger["site"], ledger["version"])):
            differences = {tuple(row[:4]) for row in ledger["rows"]} ^ {(v, *h[:3]) for v, h in state.table.items()}
            yield unless(not differences, lambda: f"{state} differs from the ledger in {sorted(differences)[:4]}")


def forwarder_keeps_its_table(e):
    """A bad disk excuses just the first table of the next connection. A stopping forwarder still delivers on the last."""
    for site, states in e.states.items():
        bad_disks = [f["since"] for f in e.faults("forwarder", site, "kill, old", "kill, empty", "kill, full")]
        connected = {state.link: state.t for state in reversed(states)}
        for last, state in zip(states, states[1:]):
            if state.link != last.link or state.rank < last.rank:
                excused = any(connected[last.link] < since < connected[state.link] for since in bad_disks)
                yield unless(state.rank >= last.rank or excused, lambda: f"{state} came after {last}")


def bad_disks_are_refilled(e):
    for site, states in e.states.items():
        for last, state in zip(states, states[1:]):
            if last.current and not state.current:
                end = next((s.t for s in e.during(site, state.t, math.inf) if s.current), math.inf)
                refilled = e.within(site, REFILL_S, state.t, end, e.faults("agent", site, "kill", "pause"))
                yield unless(refilled, lambda: f"{state} stood for {end - state.t:.1f} s")


def everyone_is_told_in_the_end(e):
    for ledger in e.all("ledger"):
        if ledger["final"]:
            delivered = max((state.version for state in e.states[ledger["site"]][-1:]), default=0)
            for viewer, number, *_ in ledger["rows"]:
                heard = max((a["place"][0] for a in e.heard[viewer]), default=0)
                yield unless(
                    min(heard, delivered) >= number,
                    lambda: f"viewer {viewer} has assignment {number}, but heard {heard}; the table is at {delivered}",
                )


def moved_viewers_are_told(e):
    """The time stands still only while the viewer sleeps, or no agent runs and can reach the forwarder."""
    audience_left = max((report["t"] for report in e.all("report")), default=0)
    for state, viewer, _, new in e.moves():
        told = next((a["t"] for a in e.heard[viewer] if a["place"][0] >= new.number), audience_left)
        down = e.faults("agent", state.site, "kill", "pause")
        down = down + e.faults("forwarder", state.site, "kill", "pause", "copy", "part")
        yield unless(
            e.within(state.site, TELL_S, state.t, told, down + e.silences[viewer], ["agent", "forwarder"]),
            lambda: f"{state}: viewer {viewer} heard of {new} after {told - state.t:.1f} s",
        )


def declarations_are_kept(e):
    """A pending one is in no ledger, but only in the budget that is due."""
    declared = e.by("site", "declared")
    for ledger in e.all("due"):
        taken = [
            d for d in declared[ledger["site"]] if d["t"] < ledger["sent"] and d["state"] in ("in_force", "pending")
        ]
        if taken:
            newest = max(d["sequence"] for d in taken)
            kept = max((d["sequence"] for d in ledger["budget"]["declarations"]), default=0)
            yield unless(kept >= newest, lambda: f"{ledger['t']:.3f} site {ledger['site']} lost declaration {newest}")


CHECKS = {
    numbers_mean_one_place: 2000,
    nothing_is_told_before_it_is_saved: 2000,
    ledger_keeps_what_was_heard: 50,
    forwarder_matches_the_ledger: 30,
    forwarder_keeps_its_table: 0,
    bad_disks_are_refilled: 0,
    everyone_is_told_in_the_end: 1000,
    moved_viewers_are_told: 0,
    declarations_are_kept: 30,
}
