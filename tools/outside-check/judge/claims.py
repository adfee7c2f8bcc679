"""Whether a viewer below its goal has a claim to more. From outside it surely has, or may have, or surely has not."""

from __future__ import annotations

import bisect
import functools

import network
from judge.commits import Commit
from judge.evidence import FRESH_S, Evidence

USABLE = 0.99  # a site may leave 1% unspent rather than raise a viewer, or when it fits a cut
SILENT_CLAIM_S = 15
PROVEN_S, PROVING_REPORTS = 7, 6  # longer than the filter's window
SURVEY_S = 1.5  # for a report to reach the planner
REFILL_S = 8  # after a fault, until the site's viewers are measured again


def goal_kbps(e: Evidence, viewer: int) -> int:
    return network.GOAL_KBPS[e.people[viewer]["device"]]


def is_silent(e: Evidence, viewer: int, moment: float) -> bool:
    """Whether it has no fresh measurement."""
    return not e.reported(viewer, moment, moment)


def surely_claims(e: Evidence, viewer: int, commit: Commit) -> bool:
    """It has an ample link, was measured below its goal in the last 15 s, and has stayed on that channel since."""
    site, end = commit.state.site, commit.state.accepted
    if e.people[viewer]["habit"] == "swinging":
        return False
    times = _timely_reports(e, viewer)
    lately = times[bisect.bisect(times, end - SILENT_CLAIM_S) : bisect.bisect(times, commit.decided_after - SURVEY_S)]
    measured = next((moment for moment in reversed(lately) if _proven(e, viewer, moment)), None)
    if not measured or e.asking(viewer, measured - PROVEN_S, end):
        return False
    held = (state.table.get(viewer) for state in e.during(site, measured - SURVEY_S, end) if state.current)
    return all(holding and holding.kbps < goal_kbps(e, viewer) for holding in held)


def may_claim(e: Evidence, viewer: int, commit: Commit) -> bool:
    """Its claim has lapsed 15 s after its last report went stale, not counting when the whole site was unmeasured."""
    times = _timely_reports(e, viewer)
    last = max(times[: bisect.bisect(times, commit.state.accepted)], default=0)
    limit_s = FRESH_S + SURVEY_S + SILENT_CLAIM_S
    return e.within(commit.state.site, limit_s, last, commit.decided_after, _unmeasured(e, commit.state.site))


@functools.cache
def _timely_reports(e: Evidence, viewer: int) -> list[float]:
    return [report["t"] for report in e.reports[viewer] if report["t"] - report["measured"] < 1]


@functools.cache
def _disturbances(e: Evidence, site: int) -> list[dict]:
    return e.agent_faults(site) + [f for f in e.all("fault") if f["node"].startswith("controller")]


@functools.cache
def _unmeasured(e: Evidence, site: int) -> list[dict]:
    lone = [fault | {"t": fault["t"] + REFILL_S} for fault in e.outages(site)]
    return lone + [fault | {"t": fault["since"] + REFILL_S} for fault in e.faults("owner", site, "")]


@functools.cache
def _proven(e: Evidence, viewer: int, moment: float) -> bool:
    """Whether every controller knew of the viewer's link by this report."""
    times, start, end = _timely_reports(e, viewer), moment - PROVEN_S, moment + SURVEY_S
    if bisect.bisect(times, moment) - bisect.bisect(times, start) < PROVING_REPORTS:
        return False
    site = e.people[viewer]["site"]
    if any(f["since"] < end and start < f["t"] for f in _disturbances(e, site)):
        return False
    return not any(start < welcome["t"] < end for welcome in e.welcomes[viewer]) and e.stalled(site, start, end) < 1
