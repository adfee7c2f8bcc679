"""A short true story of one site, and the means to doctor it. The tests judge it."""

from judge.evidence import Evidence
from network import ADMITTED, AMPLE_KBPS, BUDGET, CUT_OFF, OWN_LINK, RECOVERY, REFUSED

HIGH, LOW, LATECOMER, FORGER = 1, 2, 3, 4  # viewers; the first two watch the channel of their own number
PRIORITY_OF = {HIGH: 2, LOW: 4, LATECOMER: 4, FORGER: 4}
TELLINGS = (
    (10, LOW, 4, 400),
    (20, HIGH, 5, 400),
    (20, LOW, 5, 0),
    (30, LOW, 6, 400),
    (32, HIGH, 7, 5000),
    (35, LOW, 8, 5000),
)


def event(kind, t, **fields):
    return {"kind": kind, "t": t, "site": 0, **({"port": 1} if kind == "request" else {}), **fields}


def owner(epoch, port):
    return {"epoch": epoch, "viewer_address": f"127.0.0.1:{port}"}


def row(viewer, number, kbps, reason=1, leaving=(), channel=None):
    return [viewer, number, viewer if channel is None else channel, kbps, list(leaving), PRIORITY_OF[viewer], reason]


def delivery(t, version, kbps, *rows, whole=False, link="a1", fallback=0):
    fields = {"version": version, "fallback": fallback, "budget": kbps, "whole": whole, "rows": rows}
    return event("delivery", t, link=link, at=t, saving=0, **fields)


def record(version, kbps, *rows, refusals=()):
    """What gives these rows. A viewer's first place answers its first request."""
    changes = [(r[0], r[2], r[3], r[6], 10 + r[0] if r[1] == r[0] + 1 else 0, r[5]) for r in rows]
    fields = {"parent": version - 1, "early": False, "fallback": False, "changes": changes, "refusals": refusals}
    return {"version": version, "budget": kbps, **fields}


def opening(version: int, *rows: list) -> dict:
    """What makes a delivery an opening."""
    return {"rows": rows, "decisions": [{"version": version, "rows": [(r[0], r[2], r[3], r[5]) for r in rows]}]}


def declared(t, sequence, kbps, state, version, late=False):
    return event(
        "declared", t + 0.2, sent=t - 0.1, sequence=sequence, kbps=kbps, state=state, version=version, late=late
    )


def answer(t, viewer, key, outcome, reason=0):
    return event("answer", t, viewer=viewer, key=key, outcome=outcome, reason=reason)


def fault(what, node, since, until):
    return event("fault", until, what=what, node=node, since=since, fired=True)


def story():
    """Events by name."""
    events = {"clock 1": event("clock", 0, link="a1", offset=0), "clock 2": event("clock", 0, link="a2", offset=0)}
    for viewer, rank in PRIORITY_OF.items():
        habit = "forger" if viewer == FORGER else "steady"
        events[f"person {viewer}"] = event(
            "person", 0, viewer=viewer, priority=rank, device="tv", habit=habit, checks_in=True
        )
    last_rows = (row(HIGH, 7, 5000, RECOVERY), row(LOW, 9, 1000, OWN_LINK))
    return events | {
        "start": delivery(0, 1, 600_000, whole=True),
        "first ledger": event(
            "ledger", 0.5, sent=0.4, final=False, version=1, owner=owner(1, 1), budget={"declarations": []}, rows=[]
        ),
        "owner dies": fault("kill", "owner-a", 1.9, 6),
        "latecomer follows": event("welcome", 5, viewer=LATECOMER, clock=2),
        "high sleeps": event("silence", 9, viewer=HIGH, since=3),
        "high asks": event("request", 1, viewer=HIGH, key=11, channel=1),
        "high joins": delivery(1.1, 2, 600_000, row(HIGH, 2, 5000)),
        "high admitted": answer(1.2, HIGH, 11, ADMITTED),
        "high admitted again": answer(1.3, HIGH, 11, ADMITTED),
        "low asks": event("request", 2, viewer=LOW, key=12, channel=2),
        "low joins": delivery(2.1, 3, 600_000, row(LOW, 3, 5000)),
        "low admitted": answer(2.2, LOW, 12, ADMITTED),
        "cut": declared(10, 2, 5400, "in_force", 4),
        "copy of the cut": declared(10.1, 2, 5400, "in_force", 4) | {"copies": 2},
        "ambush": event("ambush", 9.9, kbps=5400, node="controller-0", by_link=False, warming=False),
        "leader stumbles": fault("brief pause", "controller-0", 9.91, 9.95),
        "successor": event("successor", 10.5, node="controller-1"),
        "low lowered": delivery(10, 4, 5400, row(LOW, 4, 400, BUDGET)),
        "late": declared(11, 1, 500_000, "superseded", 4, late=True),
        "counted": event("counters", 11, link="a1", at=11, bytes=0, groups=[(1, 5000, 2), (2, 400, 4)]),
        "counted again": event("counters", 12, link="a1", at=12, bytes=675_000, groups=[(1, 5000, 2), (2, 400, 4)]),
        "latecomer asks": event("request", 13, viewer=LATECOMER, key=13, channel=3),
        "latecomer refused": answer(13.1, LATECOMER, 13, REFUSED, BUDGET),
        "deep cut": declared(20, 4, 400, "in_force", 5),
        "low parked": delivery(20, 5, 400, row(HIGH, 5, 400, BUDGET), row(LOW, 5, 0, BUDGET))
        | {"refusals": [(LATECOMER, 3, 13, 4)]},
        "relief": declared(30, 6, 20_000, "in_force", 6),
        "relief lasts": event("relief", 49, since=29.9),
        "restart": fault("second restart", "controller-1", 27, 36) | {"started": 29, "disk": "old"},
        "low resumes": delivery(30, 6, 20_000, row(LOW, 6, 400, RECOVERY)),
        "link reading": event("capacity", 25, link="a1", kbps=20_000),
        "link recovers": event("capacity", 45, link="a1", kbps=600_000),
        "high reports": event("report", 31, viewer=HIGH, measured=31, kbps=AMPLE_KBPS),
        "low reports": event("report", 31, viewer=LOW, measured=31, kbps=AMPLE_KBPS),
        "high raised": delivery(32, 7, 20_000, row(HIGH, 7, 5000, RECOVERY, [400])),
        "handoff ends": delivery(33, 7, 20_000, row(HIGH, 7, 5000, RECOVERY)),
        "low raised": delivery(35, 8, 20_000, row(LOW, 8, 5000, RECOVERY)),
        "bait": event("report", 37, viewer=HIGH, measured=31, kbps=300),
        "low narrows": event("report", 40, viewer=LOW, measured=40, kbps=1500),
        "low follows": delivery(43, 9, 20_000, last_rows[1]),
        **{
            f"{viewer} told of {number}": event("assigned", t, viewer=viewer, place=(number, viewer, kbps))
            for t, viewer, number, kbps in TELLINGS
        },
        "high told": event("assigned", 44, viewer=HIGH, place=(7, 1, 5000)),
        "low told": event("assigned", 44, viewer=LOW, place=(9, 2, 1000)),
        "override": event("override", 47, viewer=LOW, sent=46, priority=4, state="in_force"),
        "cut off": fault("cut off", "agent-a", 50, 70),
        "asks while cut off": event("request", 53, viewer=LATECOMER, key=14, channel=3),
        "refused while cut off": answer(53.1, LATECOMER, 14, REFUSED, CUT_OFF),
        "declared while cut off": declared(54, 8, 30_000, "pending", 0),
        "disk fills": fault("full disk", "forwarder-a", 53, 54.5),
        "disk lost": fault("kill, empty disk", "forwarder-a", 55, 56),
        "dark": delivery(56, 0, 0, whole=True, link="a2"),
        "refilled": delivery(57, 9, 20_000, *last_rows, link="a2"),
        "back": delivery(70.1, 10, 30_000, link="a2"),
        "due": event("due", 80, sent=79, budget={"declarations": [{"sequence": 8}]}),
        "ledger": event(
            "ledger",
            80,
            sent=79,
            final=True,
            owner=owner(1, 1),
            version=10,
            budget={"declarations": [{"sequence": 8}]},
            rows=[[HIGH, 7, 1, 5000, "0b", 2], [LOW, 9, 2, 1000, "0c", 4]],
        ),
    }


def change(name, **fields):
    return lambda events: events[name].update(fields)


def add(extra):
    return lambda events: events.update({f"extra {len(events)}": dict(extra)})


def drop(name):
    return lambda events: events.pop(name)


def doctored(*doctors):
    events = story()
    for doctor in doctors:
        doctor(events)
    for shown in (e for e in events.values() if e["kind"] == "delivery"):
        only = record(shown["version"], shown["budget"], *shown["rows"], refusals=shown.get("refusals", ()))
        shown.setdefault("decisions", [] if shown["whole"] else [only | {"fallback": bool(shown["fallback"])}])
    for ledger in (e for e in events.values() if e["kind"] == "ledger"):
        ledger.setdefault("unconfirmed", [])
    return events.values()


def complaints(check, *doctors):
    return [case for case in check(Evidence(doctored(*doctors))) if case]
