"""fresh: a move that only a measurement can justify has one, no more than 5 s old when the site took it."""

import math

import network
from judge.evidence import ledger_load, unless

LIMIT_S = 5
MOST_HEADROOM = 1.32  # docs/damping.md


def _fresh(e, viewer, moment):
    return [r["kbps"] for r in e.reports[viewer] if r["t"] <= moment and moment - r["measured"] <= LIMIT_S]


def moves_up_rest_on_a_fresh_report(e):
    for state, viewer, old, new in e.moves():
        if new.kbps > max(old.kbps, network.LOWEST):
            fresh = _fresh(e, viewer, state.accepted)
            yield unless(
                max(fresh, default=0) >= new.kbps,
                lambda: f"{state}: viewer {viewer} rose from {old} to {new} on {fresh}",
            )


def _cut_lower_then_raised(e, state, viewer, old, new):
    """Whether ledger reads show that, inside this install, a cut with no room for the old tier left the viewer lower
    still, and that it then only rose, on a report."""
    tiers = []  # the viewer's, from the cut on
    inside = (x for x in e.all("ledger") if x["site"] == state.site and state.before.version < x["version"] < state.version)
    for ledger in sorted(inside, key=lambda x: x["version"]):
        kbps = next((row[3] for row in ledger["rows"] if row[0] == viewer and row[2] == new.channel), math.inf)
        kept = {"rows": [[*row[:3], old.kbps] if row[0] == viewer else row for row in ledger["rows"]]}
        no_room = 0 <= e.declared_kbps(ledger) < min(state.before.planned_load, ledger_load(kept))
        if tiers or (kbps < new.kbps and no_room):
            tiers.append(kbps)
    only_rose = bool(tiers) and [*tiers, new.kbps] == sorted([*tiers, new.kbps])
    return only_rose and max(_fresh(e, viewer, state.accepted), default=0) >= new.kbps


def moves_down_rest_on_one_or_on_the_budget(e):
    for state, viewer, old, new in e.moves():
        # An install of several records shows the last one's reason: a cut and part of its recovery is a fall.
        for_budget = new.reason in (network.BUDGET, network.PRIORITY) or (
            new.reason == network.RECOVERY and not state.one_record
        )
        if new.kbps < old.kbps and not for_budget:
            fresh = _fresh(e, viewer, state.accepted)
            for_link = new.reason in (network.OWN_LINK, network.LOSS, network.HOLD_DOWN)
            yield unless(
                (fresh and (not for_link or min(fresh) < MOST_HEADROOM * old.kbps))
                or _cut_lower_then_raised(e, state, viewer, old, new),
                lambda: f"{state}: viewer {viewer} fell from {old} to {new} on {fresh}",
            )


def late_reports_that_would_move_a_viewer(e):
    """Counts the bait. A viewer that took it fails one of the two checks above."""
    for report in e.all("report"):
        if report["t"] - report["measured"] > LIMIT_S:
            person = e.people[report["viewer"]]
            for state in e.during(person["site"], report["t"], report["t"]):
                if held := state.table.get(report["viewer"]):
                    down = report["kbps"] < held.kbps > network.LOWEST
                    up = (
                        report["kbps"] == network.AMPLE_KBPS
                        and held.reason == network.OWN_LINK
                        and held.kbps < network.GOAL_KBPS[person["device"]]
                    )
                    if down or up:
                        yield None


CHECKS = {
    moves_up_rest_on_a_fresh_report: 50,
    moves_down_rest_on_one_or_on_the_budget: 10,
    late_reports_that_would_move_a_viewer: 200,
}
