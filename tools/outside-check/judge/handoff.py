"""handoff: at most two groups, for at most 2 s. That both count against the budget is budget.deliveries_fit."""

import bisect

from judge.evidence import unless

LIMIT_S = 2


def two_groups_for_two_seconds(e):
    for site, states in e.states.items():
        began = {}
        for last, state in zip(states[:1] + states, states):
            if state.link != last.link:
                began = {}  # a restart ends them all
            leaving = {viewer: h.leaving for viewer, h in state.table.items() if h.leaving}
            for viewer, groups in leaving.items():
                if len(groups) > 1:
                    yield f"{state}: viewer {viewer} is in {len(groups) + 1} groups"
                began.setdefault(viewer, state.t)
            for viewer in [v for v in began if v not in leaving or state is states[-1]]:
                start = began.pop(viewer)
                end = state.t if viewer not in leaving else max(x["t"] for x in e.all("counters") + e.all("delivery"))
                allowed = LIMIT_S
                if end - start > allowed:
                    allowed += e.down("forwarder", site, start, end) + e.stalled(site, start, end, ["forwarder"])
                yield unless(
                    end - start <= allowed, lambda: f"{state}: viewer {viewer} had two groups for {end - start:.2f} s"
                )


def nothing_shows_a_handoff_past_its_deadline(e):
    """A paused forwarder cannot tell of a handoff's end, but whatever it says afterwards must."""
    for site, states in e.states.items():
        counted = sorted(c["at"] + e.offsets[c["link"]] for c in e.all("counters") if c["site"] == site)
        began = {}
        for last, state, following in zip(states[:1] + states, states, states[1:] + [None]):
            going_on = began if state.link == last.link else {}
            began = {viewer: going_on.get(viewer, state.t) for viewer, h in state.table.items() if h.leaving}
            if began:
                before = bisect.bisect(counted, following.t - 1e-6) if following else len(counted)
                shown = max([state.t, *counted[max(0, before - 1) : before]])
                viewer, start = min(began.items(), key=lambda item: item[1])
                yield unless(
                    e.within(site, LIMIT_S, start, shown, roles=("forwarder",)),
                    lambda: f"{state}: viewer {viewer} was shown in two groups after {shown - start:.2f} s",
                )


def groups_carry_their_top_priority(e):
    for counters in e.all("counters"):
        moment = counters["at"] + e.offsets[counters["link"]]
        tops = []
        for state in e.during(counters["site"], moment - 1e-6, moment):
            ranked = sorted(state.table.values(), key=lambda h: -h.priority)
            tops.append({(h.channel, kbps): h.priority for h in ranked for kbps in (h.kbps, *h.leaving) if kbps})
        marked = {(channel, kbps): precedence for channel, kbps, precedence in counters["groups"] if kbps}
        yield unless(
            marked in tops, lambda: f"{moment:.3f} site {counters['site']}: {sorted(marked.items() ^ tops[-1].items())}"
        )


CHECKS = {two_groups_for_two_seconds: 50, nothing_shows_a_handoff_past_its_deadline: 1, groups_carry_their_top_priority: 100}
