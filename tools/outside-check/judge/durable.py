"""durable: what anyone has heard is never lost or rewritten, and viewers are told of every change."""

import bisect
import math

from judge.evidence import unless

MEND_S = TELL_S = 5  # docs/promises.md


def numbers_mean_one_place(e):
    places = {}
    sightings = [(a["viewer"], *a["place"]) for a in e.all("assigned")]
    sightings += [tuple(row[:4]) for kind in ("delivery", "ledger") for x in e.all(kind) for row in x["rows"]]
    for viewer, number, channel, kbps in set(sightings):
        if channel:
            places.setdefault((viewer, number), []).append((channel, kbps))
    for (viewer, number), seen in places.items():
        yield unless(len(seen) == 1, lambda: f"viewer {viewer}'s assignment {number} was each of {seen}")


def ledger_keeps_what_was_heard(e):
    known = {}  # site: (time, version) of everything that anyone was shown
    for a in e.all("assigned"):
        known.setdefault(e.people[a["viewer"]]["site"], []).append((a["t"], a["place"][0]))
    for x in e.all("delivery") + e.all("ledger") + e.all("declared"):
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
    states = {(state.site, state.version): state for state in e.every_state()}
    for ledger in e.all("ledger"):
        if state := states.get((ledger["site"], ledger["version"])):
            differences = {tuple(row[:4]) for row in ledger["rows"]} ^ {(v, *h[:3]) for v, h in state.table.items()}
            yield unless(not differences, lambda: f"{state} differs from the ledger in {sorted(differences)[:4]}")


def forwarder_keeps_its_table(e):
    for site, states in e.states.items():
        bad_disks = [f["since"] for f in e.faults("forwarder", site, "kill, old", "kill, empty")]
        for last, state in zip(states, states[1:]):
            if state.link != last.link or state.version < last.version:
                excused = state.link != last.link and bisect.bisect(bad_disks, state.t) > bisect.bisect(
                    bad_disks, last.t - 0.01
                )
                yield unless(state.version >= last.version or excused, lambda: f"{state} came after {last.version}")


def bad_disks_are_mended(e):
    for site, states in e.states.items():
        for last, state in zip(states, states[1:]):
            if last.current and not state.current:
                end = next((s.t for s in e.during(site, state.t, math.inf) if s.current), math.inf)
                yield unless(
                    end - state.t <= MEND_S + e.stalled(state.t, end),
                    lambda: f"{state} stood for {end - state.t:.1f} s",
                )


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
    """Not within 20 s of a fault of the agent or the forwarder, which a viewer may need to find its agent again."""
    audience_left = max((report["t"] for report in e.all("report")), default=0)
    for state, viewer, _, new in e.moves():
        faults = e.faults("agent", state.site, "") + e.faults("forwarder", state.site, "")
        if not any(f["since"] - TELL_S < state.t < f["t"] + 20 for f in faults):
            told = next((a["t"] for a in e.heard[viewer] if a["place"][0] >= new.number), audience_left)
            woke = (s["t"] for s in e.silences[viewer] if s["since"] < state.t + TELL_S and s["t"] <= told)
            awake = max([state.t, *woke])
            if any(f["since"] - TELL_S < awake < f["t"] for f in faults):
                continue  # it woke into a fault
            yield unless(
                told - awake <= TELL_S or told - awake <= TELL_S + e.stalled(awake, told),
                lambda: f"{state}: viewer {viewer} heard of {new} after {told - state.t:.1f} s",
            )


def declarations_are_kept(e):
    declared = e.by("site", "declared")
    for ledger in e.all("ledger"):
        taken = [
            d for d in declared[ledger["site"]] if d["t"] < ledger["sent"] and d["state"] in ("in_force", "pending")
        ]
        if taken:
            newest = max(d["sequence"] for d in taken)
            kept = max((d["sequence"] for d in ledger["budget"]["declarations"]), default=0)
            yield unless(kept >= newest, lambda: f"{ledger['t']:.3f} site {ledger['site']} lost declaration {newest}")


CHECKS = {
    numbers_mean_one_place: 2000,
    ledger_keeps_what_was_heard: 50,
    forwarder_matches_the_ledger: 30,
    forwarder_keeps_its_table: 0,
    bad_disks_are_mended: 0,
    everyone_is_told_in_the_end: 1000,
    moved_viewers_are_told: 0,
    declarations_are_kept: 30,
}
