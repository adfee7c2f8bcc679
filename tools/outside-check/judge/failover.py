"""failover: a cut reaches the site though its leader fails just then, and a declaration may be sent twice at once."""

from __future__ import annotations

import collections
import math
from collections.abc import Iterator

import network
from judge.evidence import SERVING_S, Evidence, unless

BIND_S = 5
WINDOW_S = (-0.010, 0.030)

Ambush = collections.namedtuple("Ambush", "cut fault fitted deposed")


def ambushes(e):
    for cut, successor in zip(e.all("ambush"), e.all("successor")):
        faults = (f for f in e.all("fault") if f["node"] == cut["node"])
        fault = min(faults, key=lambda f: abs(f["since"] - cut["t"]))
        fitted = next((s.t for s in e.during(cut["site"], cut["t"], math.inf) if s.budget <= cut["kbps"]), math.inf)
        yield Ambush(cut, fault, fitted, successor["node"] != cut["node"])


def cuts_outlast_their_leader(e):
    for cut, fault, fitted, _ in ambushes(e):
        yield unless(
            fitted - cut["t"] <= BIND_S + e.stalled(cut["site"], cut["t"], fitted),
            lambda: f"{cut['t']:.3f} site {cut['site']}: a cut took {fitted - cut['t']:.2f} s, with {fault['what']}",
        )


def copies_of_a_declaration_agree(e):
    """Neither copy supersedes the other."""
    for d in e.all("declared"):
        if d.get("copies", 1) > 1:
            yield unless(
                d["state"] in ("in_force", "pending", "unknown") or (d["state"] == "superseded" and e.outdated(d)),
                lambda: f"{d['t']:.3f} site {d['site']}: a copy of declaration {d['sequence']} was {d['state']}",
            )


def two_controllers_serve_after_a_restart(e: Evidence) -> Iterator[str | None]:
    """Every site gets a new record within 5 s of the restarted one's ready line, while the third is still away."""
    for fault in e.all("fault"):
        for site in list(e.states) if fault["what"] == "second restart" else ():
            start = fault["started"]
            served = next((s.t for s in e.during(site, start, fault["t"]) if s.t > start and s.decisions), math.inf)
            yield unless(
                served - start <= SERVING_S + e.stalled(site, start, min(served, fault["t"])),
                lambda: f"{start:.3f} site {site} waited {served - start:.2f} s for {fault['node']}, {fault['disk']}",
            )


def hard_cases(e):
    """How often each case came about as it was meant to. A whole run needs every one."""
    timed = [a for a in ambushes(e) if WINDOW_S[0] <= a.fault["since"] - a.cut["t"] <= WINDOW_S[1]]
    brief = [a for a in timed if a.fault["what"] == "brief pause" and a.fault["t"] - a.fault["since"] <= 0.06]
    moved = (
        sum(bool(old and new) and old.kbps != new.kbps for _, old, new in state.changes)
        for state in e.every_state()
        if state.follows
    )
    return {
        "faults timed against an operator's cut": sum(not a.cut["by_link"] for a in timed),
        "faults timed against a link's cut": sum(a.cut["by_link"] for a in timed),
        "leaders deposed by a brief pause": sum(a.deposed for a in brief),
        "faults just after another controller's restart": sum(a.cut["warming"] for a in timed),
        f"installs that moved over {network.LARGE_MOVE} viewers": sum(count > network.LARGE_MOVE for count in moved),
    }


CHECKS = {cuts_outlast_their_leader: 1, copies_of_a_declaration_agree: 10, two_controllers_serve_after_a_restart: 0}
