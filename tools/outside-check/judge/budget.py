"""budget: neither the ledger nor the forwarder exceeds the budget that the operator declared."""

from __future__ import annotations

import math
from collections.abc import Iterator

import network
from judge.evidence import Evidence, State, ledger_load, unless


def ledger_fits(e):
    for ledger in e.all("ledger"):
        site, budget = ledger["site"], e.declared_kbps(ledger)
        load = ledger_load(ledger)
        yield unless(load <= budget, lambda: f"site {site} version {ledger['version']}: {load} of {budget} kbit/s")


def deliveries_fit(e):
    for state in e.every_state():
        fits = state.load <= state.budget or (state.planned_load <= state.budget and state.load <= _standing(e, state))
        yield unless(fits, lambda: f"{state} delivers {state.load} of {state.budget} kbit/s")


def _standing(e: Evidence, state: State) -> int:
    """A planned cut is fitted early, and handoffs may use the budget that it replaces until its start."""
    if not any((p["site"], p["kbps"]) == (state.site, state.budget) and state.t < p["start"] for p in e.all("plan")):
        return state.budget
    calls = [d for d in e.all("declared") if d["site"] == state.site and not d["late"] and d["sent"] < state.t]
    applied = max((d["sequence"] for d in calls if d["state"] == "in_force" and d["t"] < state.t), default=0)
    return max(d["kbps"] for d in calls if d["sequence"] >= applied) if applied else network.UPLINK_KBPS


def declarations_bind_the_site(e):
    """From `in_force`, and from the version that it names, until the next is sent. `chain` judges pending ones."""
    for site, calls in e.by("site", "declared").items():
        calls = [d for d in calls if not d["late"]]
        for d in calls:
            if d["state"] == "in_force":
                end = min((n["sent"] for n in calls if n["sequence"] > d["sequence"]), default=math.inf)
                bound = [s for s in e.during(site, d["sent"], end) if s.version >= (d["version"] or math.inf)]
                if d["t"] < end:  # the slower of two copies may be answered later
                    bound += e.during(site, d["t"], end)
                    bound = [s for s in bound if s.current and not unwatched(e, s, d["t"])]
                over = [s for s in bound if max(s.load, s.budget) > d["kbps"]]
                if bound:
                    yield unless(not over, lambda: f"{over[0]} broke {d['kbps']} kbit/s, {d['state']} at {d['t']:.3f}")


def unwatched(e, state, moment):
    """Whether the monitor may have missed a newer state, because the forwarder was killed around then."""
    later = e.during(state.site, state.t, math.inf)[1:2]
    if not later or later[0].link == state.link or state.t >= moment:
        return False
    return any(state.t - 0.01 < kill["since"] < moment + 0.1 for kill in e.faults("forwarder", state.site, "kill"))


def in_force_means_saved(e: Evidence) -> Iterator[str | None]:
    """It is not the answer while the disk is full, and it binds a forwarder that restarts with its own disk."""
    for site, calls in e.by("site", "declared").items():
        calls = [d for d in calls if not d["late"]]
        for full in e.faults("forwarder", site, "full disk"):
            for d in (d for d in calls if full["since"] < d["sent"] and d["t"] < full["t"]):
                yield unless(d["state"] != "in_force", lambda: f"{d['t']:.3f} site {site}: in_force on a full disk")
        for kill in e.faults("forwarder", site, "kill"):
            back = next((s for s in e.during(site, kill["since"], math.inf) if s.link != s.previous_link != ""), None)
            taken = [d["sequence"] for d in calls if d["state"] == "in_force" and d["t"] < kill["since"]]
            if back and taken and kill["what"] in ("kill", "kill, full disk"):
                most = max(d["kbps"] for d in calls if d["sequence"] >= max(taken) and d["sent"] < back.t)
                yield unless(back.budget <= most, lambda: f"{back} came back with {back.budget}, not {most} kbit/s")


def link_cuts(e):
    """Yields each link reading that is a shortage, and when it ended."""
    for readings in e.by("site", "capacity").values():
        for reading, end in zip(readings, [r["t"] for r in readings[1:]] + [math.inf]):
            if reading["kbps"] < network.UPLINK_KBPS:
                yield reading, end


def load_never_rises_past_the_link(e):
    """A reading is not acknowledged, so it counts once the agent has had a second in which to hear it."""
    for reading, end in link_cuts(e):
        site, start = reading["site"], reading["t"]
        for state in e.during(site, start, end):
            if state.follows and state.link == reading["link"] and state.planned_load > state.before.planned_load:
                lost = sum(e.down(role, site, start, state.t) for role in ("agent", "forwarder"))
                if state.accepted - start > 1 + lost + e.stalled(site, start, state.t):
                    yield unless(
                        state.planned_load <= reading["kbps"],
                        lambda: f"{state} rose to {state.planned_load} kbit/s on a link of {reading['kbps']}",
                    )


def link_readings_bind_the_site(e):
    """Once the site has been free of faults for 5 s, as docs/promises.md has it. One controller's do not count."""
    for reading, end in link_cuts(e):
        site = reading["site"]
        faults = e.faults("agent", site, "") + e.faults("forwarder", site, "")
        faults += [f for f in e.all("fault") if f["what"] in ("kill all", "second restart")]
        for state in e.during(site, reading["t"] + 5, end):
            start = state.t - 5 - e.stalled(site, state.t - 5, state.t)
            if reading["t"] < start and not any(f["since"] < state.t and start < f["t"] for f in faults):
                yield unless(state.budget <= reading["kbps"], lambda: f"{state} ignores a link of {reading['kbps']}")


def counters_obey(e):
    for site, readings in e.by("site", "counters").items():
        for first, second in zip(readings, readings[1:]):
            if first["link"] == second["link"]:
                offset = e.offsets[first["link"]]
                states = e.during(site, first["at"] + offset - 1e-6, second["at"] + offset)
                seconds, sent = second["at"] - first["at"], second["bytes"] - first["bytes"]
                loads = [sum(kbps for _, kbps in state.groups) for state in states]  # a reserve is sent to nobody
                least, most = (pick(loads) * 125 * seconds for pick in (min, max))
                rounding = len(network.CHANNELS) * len(network.TIERS)  # a byte for each group
                yield unless(
                    least - rounding <= sent <= most + rounding,
                    lambda: f"{states[-1]}: counted {sent} bytes, but its groups make {least:.0f} to {most:.0f}",
                )


def late_declarations_do_nothing(e):
    kept = {(x["site"], d["sequence"]) for x in e.all("ledger") + e.all("due") for d in x["budget"]["declarations"]}
    kept |= {(state.site, state.budget) for state in e.every_state()}
    for d in e.all("declared"):
        if d["late"]:
            took = {(d["site"], d["sequence"]), (d["site"], d["kbps"])} & kept
            yield unless(
                d["state"] in ("superseded", "unknown") and not took,
                lambda: (
                    f"{d['t']:.3f} site {d['site']}: late declaration {d['sequence']} was {d['state']}, seen {took}"
                ),
            )


CHECKS = {
    ledger_fits: 50,
    deliveries_fit: 1000,
    declarations_bind_the_site: 20,
    in_force_means_saved: 0,
    load_never_rises_past_the_link: 0,
    link_readings_bind_the_site: 0,
    counters_obey: 100,
    late_declarations_do_nothing: 5,
}
