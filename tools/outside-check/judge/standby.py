"""standby: a site never has two owners, and its standby takes over in time. `never_dropped` judges the answers."""

from __future__ import annotations

import bisect
import collections
import functools
import math
from collections.abc import Iterator

import network
from judge.evidence import SERVING_S, Evidence, Request, unless

TAKEOVER_S = 2
SLOW_TAKEOVER_S = 5 + TAKEOVER_S  # docs/standby.md: unheard by the controllers, or beside a forwarder that is down


def an_epoch_has_one_owner(e: Evidence) -> Iterator[str | None]:
    ports = collections.defaultdict(set)
    for ledger in e.all("ledger"):
        ports[ledger["site"], ledger["owner"]["epoch"]].add(_port(ledger))
    for redirect in e.all("redirect"):
        ports[e.people[redirect["viewer"]]["site"], redirect["epoch"]].add(redirect["port"])
    for (site, epoch), named in ports.items():
        yield unless(len(named) == 1, lambda: f"site {site}: epoch {epoch} was owned at each of ports {named}")


def only_the_owner_gets_requests_committed(e: Evidence) -> Iterator[str | None]:
    """Between two reads of a ledger, the agent behind its admissions changes no more often than its epoch."""
    for site, ledgers in e.by("site", "ledger").items():
        admissions = sorted(_admissions(e, site))
        ledgers = sorted(ledgers, key=lambda ledger: ledger["version"])
        for first, last in zip(ledgers, ledgers[1:]):
            start, end = (bisect.bisect(admissions, (ledger["version"], math.inf)) for ledger in (first, last))
            ports = [_port(first), *(port for _, port in admissions[start:end]), _port(last)]
            changes = sum(one != other for one, other in zip(ports, ports[1:]))
            epochs = last["owner"]["epoch"] - first["owner"]["epoch"]
            if end > start:
                yield unless(
                    changes <= epochs,
                    lambda: f"site {site} after version {first['version']}: {epochs} new epochs, but ports {ports}",
                )


def _port(ledger: dict) -> int:
    return int(ledger["owner"]["viewer_address"].rsplit(":")[-1])


def _admissions(e: Evidence, site: int) -> Iterator[tuple[int, int]]:
    """The version and the agent's port, for each committed request that was sent to one agent alone."""
    moves = e.by("viewer", "moved")
    for state in e.states[site]:
        for decision in state.decisions:
            for viewer, *_, key, _ in decision.get("changes", ()):
                request = e.requests.get((viewer, key))
                first = request and not e.repeats(request, decision["version"], state)
                if request and first and not any(request.sent < move["t"] < state.t for move in moves[viewer]):
                    yield decision["version"], request.port


def takeovers_settle_requests(e: Evidence) -> Iterator[str | None]:
    """A request that meets an owner's fault gets its final answer, unless a controller fails or recovers meanwhile."""
    for fault, limit_s, requests in _takeovers(e):
        for request in requests:
            start = max(request.sent, fault["since"])
            waited = request.settled - start
            stalled = e.stalled(request.site, start, min(request.settled, start + 2 * limit_s))
            yield unless(
                waited <= limit_s + stalled,
                lambda: f"{request} and waited {waited:.2f} s, with {fault['what']} of the owner",
            )


def takeovers_restore_service(e: Evidence) -> Iterator[str | None]:
    """Refusing is not enough: the site admits viewers again."""
    for fault, limit_s, requests in _takeovers(e):
        for site in {request.site for request in requests}:
            waited = _served_s(e, fault, site)
            yield unless(
                waited <= limit_s + e.stalled(site, fault["since"], fault["since"] + min(waited, 2 * limit_s)),
                lambda: f"{fault['since']:.3f} site {site} waited {waited:.2f} s, with {fault['what']}",
            )


def _served_s(e: Evidence, fault: dict, site: int) -> float:
    """Until a request that was made after the fault is admitted."""
    later = (r for r in e.requests.values() if r.site == site and r.sent > fault["since"] + 0.02 and r.channel)
    return min((r.settled for r in later if r.outcome == network.ADMITTED), default=math.inf) - fault["since"]


def _meet(one: dict, other: dict) -> bool:
    return one["since"] < other["t"] and other["since"] < one["t"]


@functools.cache
def _takeovers(e: Evidence) -> list[tuple[dict, float, list[Request]]]:
    found: list[tuple[dict, float, list[Request]]] = []
    controllers = [f | {"t": f["t"] + SERVING_S} for f in e.all("fault") if f["node"].startswith("controller")]
    for sites in network.SITES_OF.values():
        for fault in e.faults("owner", sites[0], ""):
            if not any(_meet(fault, other) for other in controllers):
                slow = fault["what"] == "mute" or any(_meet(fault, f) for f in e.faults("forwarder", sites[0], "kill"))
                cut_off = any(_meet(fault, cut) for cut in e.faults("agent", sites[0], "cut off"))
                met = [
                    r
                    for r in e.requests.values()
                    if r.site in sites and fault["since"] < r.settled and r.sent < fault["t"] and not cut_off
                    if e.people[r.viewer]["checks_in"] and _newest(e, r)
                ]
                found.append((fault, SLOW_TAKEOVER_S if slow else TAKEOVER_S, met))
    return found


def _newest(e: Evidence, request: Request) -> bool:
    """Only a viewer's newest request need ever be settled."""
    return not any(request.sent < r.sent < request.settled for r in e.requests_of[request.viewer])


def figures(e: Evidence) -> list[str]:
    waits: dict[str, list[float]] = collections.defaultdict(list)
    for fault, limit_s, requests in _takeovers(e):
        name = fault["what"] + (" with the forwarder" if limit_s > TAKEOVER_S and fault["what"] == "kill" else "")
        waits[name] += [r.settled - max(r.sent, fault["since"]) for r in requests]
    longest = "; ".join(f"{name} {max(each):.2f}" for name, each in sorted(waits.items()) if each)
    return [f"Longest wait for a final answer in a takeover, s: {longest}"] if longest else []


CHECKS = {
    an_epoch_has_one_owner: 8,
    only_the_owner_gets_requests_committed: 50,
    takeovers_settle_requests: 0,
    takeovers_restore_service: 0,
}
