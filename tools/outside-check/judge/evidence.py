"""A record, arranged for the checks. Times are on the monotonic clock that the tool's processes share."""

from __future__ import annotations

import bisect
import collections
import dataclasses
import functools
import math
from collections.abc import Sequence

import network
from judge.starved import EVERY_ROLE, Starvation, overlap

FRESH_S = 5
SERVING_S = 5  # for controllers to serve again, once enough of them run

Holding = collections.namedtuple("Holding", "number channel kbps leaving priority reason")


@dataclasses.dataclass
class State:
    """What a forwarder delivered at one site from `t` until its next state."""

    site: int
    t: float
    accepted: float  # when the forwarder took the install, before saving it
    link: str  # the monitor's connection
    previous_link: str  # the same, unless this state was found on connecting
    version: int
    fallback: int  # the number of the fallback that stands over that version, or 0
    budget: int
    table: dict
    current: bool  # false for a table from an old or empty disk
    before: "State"  # the last current state, if this one is current
    follows: bool  # whether `before` was seen to turn into this one
    changes: list  # (viewer, old, new) since `before`; None is no holding
    groups: set  # (channel, kbps), handoffs included
    decisions: list  # the snapshot and records that this is the net effect of
    reserved: set  # (channel, kbps)

    @property
    def load(self):
        return sum(kbps for _, kbps in self.groups | self.reserved)

    @property
    def planned_load(self):
        """The load without handoffs."""
        return sum(kbps for _, kbps in {(h.channel, h.kbps) for h in self.table.values()} | self.reserved)

    @property
    def early(self) -> bool:
        """Whether it brings a cut that its owner did not wait to have stored."""
        return any(decision.get("early") for decision in self.decisions)

    @property
    def rank(self) -> tuple[int, int]:
        return self.version, self.fallback

    def __str__(self):
        return f"{self.t:.3f} site {self.site} version {self.version}" + f" fallback {self.fallback}" * bool(
            self.fallback
        )


@dataclasses.dataclass
class Request:
    viewer: int
    site: int
    key: int
    channel: int
    sent: float
    port: int  # of the agent that it was first sent to
    answers: list = dataclasses.field(default_factory=list)
    final: dict | None = None  # the first answer that was not PENDING
    closed: float = math.inf  # when it or a newer request was settled, which ends its retries

    @property
    def outcome(self):
        return self.final["outcome"] if self.final else network.PENDING

    @property
    def settled(self):
        return self.final["t"] if self.final else math.inf

    def __str__(self):
        return f"{self.sent:.3f} viewer {self.viewer} asked for channel {self.channel}"


class Evidence:
    def __init__(self, events):
        self._events = collections.defaultdict(list)
        for event in sorted(events, key=lambda event: event["t"]):
            self._events[event["kind"]].append(event)
        self.people = {person["viewer"]: person for person in self.all("person")}
        self.reports, self.heard, self.welcomes = (self.by("viewer", k) for k in ("report", "assigned", "welcome"))
        moments = [counters["t"] for counters in self.all("counters")] or [0]
        self.run_s = moments[-1] - moments[0]
        self.starvation = Starvation(self.all("stall"), self.all("starved"), moments[0], moments[-1])
        self.silences = self.by("viewer", "silence")
        self.offsets = {clock["link"]: clock["offset"] for clock in self.all("clock")}
        self.states = collections.defaultdict(list)
        for site, deliveries in self.by("site", "delivery").items():
            self.states[site] = list(self._replay(deliveries))
        self._times = {site: [state.t for state in states] for site, states in self.states.items()}
        for site in self.states if self.all("upgrade") else ():
            self._forget_the_earlier_releases_log(site)
        for restore in self.all("restore"):
            self._forget_what_no_site_had(restore["since"], restore["t"])
        for read in self.all("ledger") + self.all("due") if self.all("plan") else ():
            ours = [d for d in read["budget"]["declarations"] if network.PLANNER not in d.get("source", "")]
            read["budget"]["declarations"] = ours  # `orders` judges the others
        self._sent = {(d["site"], d["sequence"]): d["kbps"] for d in self.all("declared") if not d["late"]}
        self.requests = {}
        self.requests_of = collections.defaultdict(list)
        for e in self.all("request"):
            site = self.people[e["viewer"]]["site"]
            request = Request(e["viewer"], site, e["key"], e["channel"], e["t"], e["port"])
            self.requests[e["viewer"], e["key"]] = request
            self.requests_of[e["viewer"]].append(request)
        for answer in self.all("answer"):
            if request := self.requests.get((answer["viewer"], answer["key"])):
                request.answers.append(answer)
                if not request.final and answer["outcome"] != network.PENDING:
                    request.final = answer
        for requests in self.requests_of.values():
            closed = math.inf
            for request in reversed(requests):
                request.closed = closed = min(closed, request.settled)

    def all(self, kind):
        return self._events[kind]

    def by(self, field, kind):
        found = collections.defaultdict(list)
        for event in self.all(kind):
            found[event[field]].append(event)
        return found

    def every_state(self):
        return (state for states in list(self.states.values()) for state in states)

    def during(self, site, start, end):
        """The states in effect at some time from start to end."""
        times = self._times.get(site, [])
        return self.states.get(site, [])[max(0, bisect.bisect(times, start) - 1) : bisect.bisect(times, end)]

    def moves(self):
        """Changes of tier that were seen as they happened, and that the viewer had not asked for."""
        for state in self.every_state():
            for viewer, old, new in state.changes if state.link == state.previous_link else ():
                if old and new and old.channel == new.channel and old.kbps != new.kbps:
                    if not self.asking(viewer, state.t - 0.01, state.t):
                        yield state, viewer, old, new

    def is_plain(self, state: State) -> bool:
        """Whether priorities and the site's own budget alone decide who gets what, as `priority` assumes."""
        return not (self.all("reserve") and state.site in network.RESERVING_SITES)

    def was_stopped(self, viewer: int, moment: float) -> bool:
        return any(stop["viewer"] == viewer and stop["sent"] < moment for stop in self.all("stop"))

    def asking(self, viewer: int, start: float, end: float) -> bool:
        return any(r.sent <= end and start <= r.closed for r in self.requests_of[viewer])

    def repeats(self, request: Request, version: int, state: State) -> bool:
        """Whether an earlier record carried it out. A change of priority is made under the viewer's last request."""
        return self._first_versions[request.viewer, request.key] < version or request.settled < state.accepted

    @functools.cached_property
    def _first_versions(self) -> dict[tuple[int, int], int]:
        records = [d for state in self.every_state() for d in state.decisions if "changes" in d]
        return {(viewer, key): d["version"] for d in reversed(records) for viewer, *_, key, _ in d["changes"]}

    def reported(self, viewer: int, start: float, end: float) -> list[int]:
        """The rates in those of its reports that a decision between these times could rest on."""
        reports = self.reports[viewer]
        return [r["kbps"] for r in reports if r["t"] <= end and max(start, r["t"]) - r["measured"] <= FRESH_S]

    def stored_on(self, viewer: int, state: State) -> list[int]:
        """If this is the first opening since a forwarder's restart, the rates that a move stored before that could rest on."""
        if not (state.follows and state.decisions and "rows" in state.decisions[0]) or state.before.fallback:
            return []
        last = state.before
        while last and last.follows and last.rank == last.before.rank:
            last = last.before
        if not last or last.follows or not last.before:
            return []
        kills = [f for f in self.faults("forwarder", state.site, "kill") if last.before.t < f["t"] and f["since"] < last.t]
        return self.reported(viewer, last.before.t, last.t) if kills else []

    def declared_kbps(self, ledger):
        """The operator's budget in a ledger that was read; -1 if it holds a declaration that was late or never sent."""
        sent = (self._sent.get((ledger["site"], d["sequence"]), -1) for d in ledger["budget"]["declarations"])
        return min([network.UPLINK_KBPS, *sent])

    def outdated(self, declared):
        """Whether a newer declaration had been sent when this one was answered, as befalls the slower of two copies."""
        return any(
            d["site"] == declared["site"] and d["sequence"] > declared["sequence"] and d["sent"] < declared["t"]
            for d in self.all("declared")
        )

    @functools.cache
    def faults(self, role, site, *whats):
        """Faults of a site's agent or forwarder whose names start with one of `whats`."""
        node = f"{role}-{network.half_of(site)}"
        return [f for f in self.all("fault") if f["node"] == node and f["what"].startswith(whats)]

    def agent_faults(self, site: int) -> list[dict]:
        """Those of a lone agent or of both, and those of an `owner`, which has a standby."""
        return self.faults("agent", site, "") + self.faults("owner", site, "")

    def down(self, role, site, start, end):
        """Seconds from start to end in which a site's agent or forwarder was killed or paused."""
        return overlap(self.faults(role, site, "kill", "pause", "copy"), start, end)

    def stalled(self, site: int, start: float, end: float, roles: Sequence[str] = EVERY_ROLE) -> float:
        """Seconds from start to end in which the tool, or one of the site's nodes, was waiting for a core."""
        return self.starvation.excused_s(site, start, end, roles, ())

    def within(
        self, site: int, limit_s: float, start: float, end: float, spans: Sequence[dict] = (), roles=EVERY_ROLE
    ) -> bool:
        """Whether start to end took no longer, apart from these spans and the site's waits for a core."""
        if end - start <= limit_s or end == math.inf:
            return end < math.inf
        return end - start - self.starvation.excused_s(site, start, end, roles, spans) <= limit_s

    @functools.cache
    def outages(self, site: int) -> list[dict]:
        """Spans in which no record need reach the site. A failed owner or a single failed controller is none."""
        central = ("kill all", "second restart", "isolate all")
        spans = [f for f in self.all("fault") if f["what"].startswith(central)] + self.all("restore")
        spans = [span | {"t": span["t"] + SERVING_S} for span in spans]
        unheard = self.faults("owner", site, "mute")  # it is replaced only after 3 to 5 s
        forwarder = self.faults("forwarder", site, "kill", "pause", "copy", "part")
        return spans + unheard + forwarder + self.faults("agent", site, "")

    def _forget_what_no_site_had(self, start: float, end: float) -> None:
        """With every controller's disk go the records on their way, and versions restart until a site is adopted."""
        for kind in ("ledger", "due"):
            self._events[kind] = [read for read in self.all(kind) if not (start < read["t"] and read["sent"] < end)]

    def _forget_the_earlier_releases_log(self, site: int) -> None:
        """0.5.0 commits records that it takes back undelivered. So it is judged by what was delivered and heard."""
        chain = [d for state in self.states[site] for d in state.decisions if d.get("parent")]
        ours = range(chain[0]["parent"], chain[-1]["version"] + 1) if chain else range(0)
        for state in self.states[site]:
            state.decisions = state.decisions if state.version in ours else []
        reads = self.all("ledger")
        reads[:] = [read for read in reads if read["site"] != site or read["version"] in ours or read["final"]]

    def _replay(self, deliveries):
        table, last, previous = {}, None, None
        for delivery in deliveries:
            table = {} if delivery["whole"] else dict(table)
            for viewer, *fields in delivery["rows"]:
                table[viewer] = Holding(*fields)
                if not table[viewer].channel:
                    del table[viewer]
            current = not last or (delivery["version"], delivery["fallback"]) >= last.rank
            before = last if current else None
            follows = bool(before) and before is previous and not delivery["whole"]
            changes = []
            if before:
                touched = [row[0] for row in delivery["rows"]] if follows else table.keys() | before.table.keys()
                changes = [(v, before.table.get(v), table.get(v)) for v in touched]
                changes = [change for change in changes if change[1] != change[2]]
            groups = {(h.channel, kbps) for h in table.values() for kbps in (h.kbps, *h.leaving) if kbps}
            reserved = set(map(tuple, delivery.get("reserved", ())))
            t = delivery["at"] + self.offsets[delivery["link"]]
            previous = State(
                delivery["site"],
                t,
                t - delivery["saving"],
                delivery["link"],
                previous.link if previous else "",
                delivery["version"],
                delivery["fallback"],
                delivery["budget"],
                table,
                current,
                before,
                follows,
                changes,
                groups,
                delivery["decisions"],
                reserved,
            )
            last = previous if current else last
            yield previous


def ledger_load(ledger):
    return sum(kbps for _, kbps in {tuple(row[2:4]) for row in ledger["rows"]})


def unless(holds, complaint):
    """One case's result. The complaint is a function, since nearly all cases hold."""
    return None if holds else complaint()
