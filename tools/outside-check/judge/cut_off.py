"""cut_off: a site without its controllers keeps its assignments, and within 2 s refuses joins and channel changes."""

from __future__ import annotations

import functools

import network
from judge.evidence import Evidence, unless

NOTICE_S = 2


def _cuts(e):
    """Yields each site's cuts: the site, the start, when it must have noticed, and the end."""
    for site in network.SITES:
        for cut in e.faults("agent", site, "cut off", "deafen"):
            start = cut["since"]
            stalled = e.stalled(site, start, start + NOTICE_S, ["agent", "forwarder"])
            yield site, start, start + NOTICE_S + stalled, cut["t"]


def assignments_are_kept(e):
    for site, _, noticed, end in _cuts(e):
        states = e.during(site, noticed, end)
        if states:
            kept = [{viewer: h[:3] for viewer, h in s.table.items()} for s in states if s.current]
            yield unless(
                states[-1].current and all(old == new for old, new in zip(kept, kept[1:])),
                lambda: f"{states[0]} became {states[-1]} while cut off",
            )


def nothing_is_admitted(e):
    for site, start, _, end in _cuts(e):
        for request in e.requests.values():
            if request.site == site and request.channel and start < request.sent < end:
                yield unless(
                    request.outcome != network.ADMITTED or request.settled > end,
                    lambda: f"{request} and got it while cut off",
                )


def requests_are_refused_once_noticed(e):
    for site, _, noticed, end in _cuts(e):
        for request in e.requests.values():
            if request.site == site and request.channel and noticed < request.sent < end:
                answers = [a for a in request.answers if a["t"] < end]
                if answers and _made_under_the_running_agent(e, request, answers[0]["t"]):
                    downs = e.faults("agent", site, "kill", "pause")
                    back = max((down["t"] for down in downs if down["since"] < request.sent), default=0)
                    grace = back + NOTICE_S  # only a running agent can notice
                    grace += e.stalled(site, back, grace, ["agent"])
                    yield unless(
                        request.outcome == network.REFUSED and request.settled <= max(answers[0]["t"], grace),
                        lambda: f"{request} and first heard {answers[0]}",
                    )


@functools.cache
def _first_heard(e: Evidence) -> dict[int, float]:
    return {welcome["clock"]: welcome["t"] for welcome in reversed(e.all("welcome"))}


def _made_under_the_running_agent(e, request, answered):
    """A request to an agent that has since died may have been passed on, so its successor must say PENDING."""
    clocks = [w["clock"] for w in e.welcomes[request.viewer] if w["t"] < request.sent]
    welcomed = _first_heard(e)[clocks[-1]] if clocks else 0
    return not any(
        welcomed < kill["since"] + 0.5 and kill["since"] < answered
        for role in ("agent", "owner")
        for kill in e.faults(role, request.site, "kill")
    )


def _applied_before(e: Evidence, answer: dict, start: float) -> bool:
    """Whether this answers the retry of a declaration that the site had applied before it was cut off."""
    site = answer["site"]
    retried = any(
        (d["site"], d["sequence"]) == (site, answer["sequence"]) and d["sent"] < start for d in e.all("declared")
    )
    return retried and any(state.t < start and state.version >= answer["version"] for state in e.states[site])


def budgets_are_answered_pending(e):
    for site, start, _, end in _cuts(e):
        for d in e.all("declared"):
            if d["site"] == site and not d["late"] and start < d["sent"] and d["t"] < end:
                yield unless(
                    d["state"] in ("pending", "unknown")
                    or (d["state"] == "superseded" and e.outdated(d))
                    or (d["state"] == "in_force" and _applied_before(e, d, start)),
                    lambda: f"{d['t']:.3f} site {site} was cut off, yet {d['state']}",
                )


CHECKS = {
    assignments_are_kept: 8,
    nothing_is_admitted: 100,
    requests_are_refused_once_noticed: 50,
    budgets_are_answered_pending: 2,
}
