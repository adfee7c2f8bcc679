"""priority: nobody is lowered, parked, refused or passed over while a plan that spares them would fit.

Each check builds such a plan. It is safe, not the cheapest, so a narrow miss can go unnoticed.
"""

import collections
import math

import network
from judge.evidence import unless
from network import BUDGET, LOWEST, PRIORITY

USABLE = 0.99  # a site may hold back 1% for handoffs


def cost_of_sparing(e, holdings, last_spared, newcomer_channel=None):
    """A load at which all these (viewer, holding) watch, and priorities up to `last_spared` keep their tier
    and could also have their goal. The others ride one of those groups, if that is no move up, or the lowest."""
    tiers, goals, others = collections.defaultdict(set), {}, {}
    for viewer, held in holdings:
        channel, kbps = held.channel, held.kbps or LOWEST
        if held.priority <= last_spared:
            tiers[channel].add(kbps)
            goals[channel] = max(goals.get(channel, 0), network.GOAL_KBPS[e.people[viewer]["device"]])
        else:
            others[channel] = min(others.get(channel, kbps), kbps)
    if newcomer_channel:
        others[newcomer_channel] = LOWEST
    for channel, kbps in others.items():
        if kbps < min(tiers[channel], default=math.inf):
            tiers[channel].add(LOWEST)
    for channel, kbps in goals.items():
        tiers[channel].add(kbps)
    return sum(map(sum, tiers.values()))


def lowered_only_when_lower_ones_cannot_pay(e):
    judged = set()
    for state, viewer, old, new in e.moves():
        case = (state.site, state.version, new.priority)
        goal = network.GOAL_KBPS[e.people[viewer]["device"]]
        short = new.kbps < min(old.kbps, goal) and new.reason != network.OWN_LINK  # which `fresh` judges
        if short and state.one_record and state.site not in network.SWINGING_SITES and case not in judged:
            judged.add(case)
            arrivals = [(v, h) for v, was, h in state.changes if h and (not was or was.channel != h.channel)]
            cost = cost_of_sparing(e, [*state.before.table.items(), *arrivals], new.priority)
            yield unless(
                cost > USABLE * state.budget,
                lambda: f"{state}: viewer {viewer} fell from {old} to {new}, yet {cost} of {state.budget} would do",
            )


def refused_only_when_nothing_makes_room(e):
    for request in e.requests.values():
        if request.outcome == network.REFUSED and request.final["reason"] in (BUDGET, PRIORITY):
            states = e.during(request.site, request.sent, request.settled)
            whole_story = all(s.one_record or (s.follows and s.version == s.before.version) for s in states[1:])
            if request.site not in network.SWINGING_SITES and whole_story:
                priority, budget = e.people[request.viewer]["priority"], min(s.budget for s in states)
                holdings = (holding for state in states for holding in state.table.items())
                cost = cost_of_sparing(e, holdings, priority - 1, request.channel)
                yield unless(cost > budget, lambda: f"{request} and was refused, yet {cost} of {budget} would do")


def parked_last_and_lowest_first(e):
    for state in e.every_state():
        parked = [
            (v, old, new) for v, old, new in state.changes if new and not new.kbps and (not old or old[1:3] != new[1:3])
        ]
        if parked and state.one_record:
            watched = {h.channel for s in (state.before, state) for h in s.table.values()}
            ranked = sorted(state.table.values(), key=lambda h: -h.priority)
            carried = {h.channel: h.priority for h in ranked if h.kbps}
            for viewer, old, new in parked:
                if not old or old.channel != new.channel:
                    yield f"{state}: viewer {viewer} was admitted to the slate"
                elif len(watched) * LOWEST <= state.budget or (len(carried) + 1) * LOWEST <= state.budget:
                    yield f"{state}: viewer {viewer} was parked, though its lowest tier fits in {state.budget}"
                else:
                    yield unless(
                        new.channel not in carried and max(carried.values(), default=0) <= new.priority,
                        lambda: f"{state}: viewer {viewer} was parked as {new}, ahead of a lower priority",
                    )


def freed_room_goes_to_higher_ones_first(e):
    """When a record raises viewers into groups of lower priorities only, their rise is of no use to a higher one.

    A group whose top priority came down into it is open anyway: without it, that viewer would have fallen further.
    """
    raised, fallen = collections.defaultdict(list), collections.defaultdict(set)
    for state, _, old, new in e.moves():
        if new.kbps < old.kbps:
            fallen[state.site, state.version].add((new.channel, new.kbps, new.priority))
        if new.kbps > max(old.kbps, LOWEST) and state.one_record and state.site not in network.SWINGING_SITES:
            raised[state.site, state.version].append((state, new))
    for rises in raised.values():
        state = rises[0][0]
        before, after = ({(h.channel, h.kbps) for h in s.table.values()} for s in (state.before, state))
        tops = {h[1:3]: h.priority for h in sorted(state.table.values(), key=lambda h: -h.priority)}
        opened = {new[1:3] for _, new in rises} - before
        if not opened:
            continue
        opened = {group for group in opened if (*group, tops[group]) not in fallen[state.site, state.version]}
        passed_over = []
        for viewer, h in state.table.items():
            goal = network.GOAL_KBPS[e.people[viewer]["device"]]
            if h.kbps < goal and h.reason in (BUDGET, PRIORITY) and _surely_fresh(e, viewer, state.t):
                given = sum(kbps - LOWEST for channel, kbps in opened if tops[channel, kbps] > h.priority)
                if given and sum(kbps for _, kbps in after) - given + goal <= USABLE * state.budget:
                    passed_over.append((viewer, h))
        yield unless(
            not passed_over, lambda: f"{state} opened {sorted(opened)[:4]} for lower priorities than {passed_over[0]}"
        )


def _surely_fresh(e, viewer, moment):
    """Whether the viewer has reported an ample link on time for longer than any filter or delay on the way."""
    person, start = e.people[viewer], moment - 7
    if person["habit"] != "steady" or any(start < w["t"] for w in e.welcomes[viewer] if w["t"] < moment + 7):
        return False
    if any(start < r.settled and r.sent < moment for r in e.requests_of[viewer]):
        return False
    troubled = any(f["since"] < moment and start < f["t"] for f in e.faults("agent", person["site"], ""))
    return not troubled and e.stalled(start, moment) < 1


CHECKS = {
    lowered_only_when_lower_ones_cannot_pay: 10,
    refused_only_when_nothing_makes_room: 10,
    parked_last_and_lowest_first: 10,
    freed_room_goes_to_higher_ones_first: 0,
}
