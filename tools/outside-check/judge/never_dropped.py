"""never_dropped: a viewer's channel changes only as it asked, once, and every request gets one true answer."""

from __future__ import annotations

import bisect
import collections
import math
from collections.abc import Iterator

import network
from judge.evidence import Evidence, Request, State, unless
from network import ADMITTED, PENDING, REFUSED

ANSWER_S = 2
EXPIRY_S = 260


def changes_follow_requests(e):
    """The channels delivered to a viewer, none included, are a subsequence of its unrefused requests."""
    unused: dict[int, Iterator[Request]] = {viewer: iter(requests) for viewer, requests in e.requests_of.items()}
    for state in e.every_state():
        for viewer, old, new in state.changes:
            had, channel = old.channel if old else 0, new.channel if new else 0
            if (channel != had or not new) and not (old and not new and _ended(e, viewer, state.t)):
                fits = (r for r in unused.get(viewer, ()) if r.channel == channel and r.outcome != REFUSED)
                cause = next(fits, None)
                yield unless(
                    cause and cause.sent <= state.t, lambda: f"{state}: viewer {viewer} went from {old} to {new}"
                )


def _ended(e: Evidence, viewer: int, moment: float) -> bool:
    """An expiry may still be on its way when the viewer wakes."""
    expired = any(s["since"] + EXPIRY_S - 1 <= moment <= s["t"] + 1 for s in e.silences[viewer])
    return expired or e.was_stopped(viewer, moment)


def silent_viewers_stay(e: Evidence) -> Iterator[str | None]:
    """A sleeper's last report is up to a second older than its sleep."""
    for silence in e.all("silence"):
        viewer = silence["viewer"]
        states = [s for s in e.during(e.people[viewer]["site"], silence["since"], silence["t"]) if s.current]
        gone = next((s for s in states if viewer not in s.table), None)
        yield unless(
            not gone or _ended(e, viewer, gone.t) or _left_in(e, viewer, gone),
            lambda: f"{gone}: viewer {viewer}, silent since {silence['since']:.3f}, has no group",
        )


def _left_in(e: Evidence, viewer: int, state: State) -> bool:
    """Whether that install carried out a leave that was the viewer's last request, apart from refused ones."""
    changes = (change for d in state.decisions for change in d.get("changes", ()))
    keys = {key for who, channel, *_, key, _ in changes if who == viewer and not channel}
    last = [r for r in e.requests_of[viewer] if r.sent < state.t and r.outcome != REFUSED][-1:]
    return any(
        not r.channel and (any(e.requests.get((viewer, key)) is r for key in keys) or _carried_out(e, r, state))
        for r in last
    )


def _carried_out(e: Evidence, request: Request, state: State) -> bool:
    """The first opening after a forwarder's restart carries out what was stored before it, and shows no request's key."""
    shows_no_keys = not state.follows or any("rows" in decision for decision in state.decisions)
    kills = e.faults("forwarder", state.site, "kill")
    last = state.before
    while last and last.before and last.rank == last.before.rank:
        last = last.before
    changed = last.t if last else 0
    return shows_no_keys and any(max(request.sent, changed) < kill["t"] and kill["since"] < state.t for kill in kills)


def admissions_are_delivered(e):
    for viewer, requests in e.requests_of.items():
        for n, request in enumerate(requests):
            if request.outcome == ADMITTED:
                later = [r for r in requests[n + 1 :] if r.outcome != REFUSED]
                end = min((r.sent for r in later), default=math.inf)
                if request.settled < end:
                    states = [s for s in e.during(request.site, request.settled, end) if s.current]
                    if e.down("forwarder", request.site, request.sent, request.settled + 0.1):
                        states = [s for s in states if s.t > request.settled]  # it may have died before telling us
                    wrong = [s for s in states if (s.table[viewer].channel if viewer in s.table else 0) != request.channel]
                    yield unless(
                        not wrong or (viewer not in wrong[0].table and _ended(e, viewer, wrong[0].t)),
                        lambda: f"{request} and was admitted, but {wrong[0]} has {wrong[0].table.get(viewer)}",
                    )


def refusals_have_a_reason_and_no_effect(e):
    committed = collections.defaultdict(list)  # (viewer, key): versions
    for ledger in e.all("ledger"):
        for viewer, _, _, _, key, *_ in ledger["rows"]:
            committed[viewer, int(key, 16)].append(ledger["version"])
    for decision in (decision for state in e.every_state() for decision in state.decisions):
        for viewer, *_, key, _ in decision.get("changes", ()):
            committed[viewer, key].append(decision["version"])
    for key, request in e.requests.items():
        if request.outcome == REFUSED:
            reason = request.final["reason"]
            standing = committed.get(key, [])
            yield unless(
                reason in network.REFUSAL_REASONS and not standing,
                lambda: f"{request} and was refused for reason {reason}; it stood in versions {standing[:3]}",
            )


def retries_get_the_same_answer(e):
    for request in e.requests.values():
        if sum(a["outcome"] != PENDING for a in request.answers) > 1:
            story = [(round(a["t"], 3), a["outcome"], a["reason"]) for a in request.answers]
            yield unless(
                all(a["outcome"] in (PENDING, request.outcome) for a in request.answers),
                lambda: f"{request}: (time, outcome, reason) were {story}",
            )


def a_running_agent_answers(e):
    sent_on = collections.defaultdict(list)
    for hint in sorted(e.all("identify") + e.all("redirect"), key=lambda hint: hint["t"]):
        sent_on[hint["viewer"]].append(hint["t"])
    for request in e.requests.values():
        hints = sent_on[request.viewer]
        newer = (r for r in e.requests_of[request.viewer] if r.sent >= request.sent)  # its retries end with theirs
        replies = [a["t"] for r in newer for a in r.answers[:1]] + hints[bisect.bisect(hints, request.sent) :][:1]
        start, end = request.sent, min(replies, default=math.inf)
        if end - start <= ANSWER_S:
            yield None
        elif not _has_no_agent(e, request):
            down = e.faults("agent", request.site, "kill", "pause")
            timely = e.within(request.site, ANSWER_S, start, end, down, roles=["agent"])
            yield unless(timely, lambda: f"{request} and waited {end - start:.2f} s")


def _has_no_agent(e: Evidence, request: Request) -> bool:
    """docs/standby.md: a client that ignores `stands_in` follows no stand-in, which has no new epoch to show it."""
    start, end, site = request.sent, request.sent + ANSWER_S, request.site
    leaderless = [fault for fault in e.all("fault") if fault["what"] in ("isolate all from peers", "kill all")]
    cut_off = any(f["since"] < end and start < f["t"] for f in e.faults("agent", site, "cut off") + leaderless)
    stranded = cut_off and not e.people[request.viewer]["checks_in"] and e.down("owner", site, start, end)
    return bool(stranded or e.down("agent", site, start, end))


def altered_tickets_are_not_welcomed(e):
    for viewer, person in e.people.items():
        if person["habit"] == "forger":
            yield unless(not e.welcomes[viewer], lambda: f"viewer {viewer} was welcomed with an altered ticket")


CHECKS = {
    changes_follow_requests: 2000,
    silent_viewers_stay: 20,
    admissions_are_delivered: 2000,
    refusals_have_a_reason_and_no_effect: 100,
    retries_get_the_same_answer: 100,
    a_running_agent_answers: 2000,
    altered_tickets_are_not_welcomed: 8,
}
