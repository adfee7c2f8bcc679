"""broadcast: a site shows the emergency broadcast that was ordered, to everyone, for just that time.

`never_dropped` judges that each viewer then has the channel that it last asked for.
"""

from __future__ import annotations

import math
from collections.abc import Iterator

from judge.evidence import Evidence, unless
from judge.orders import APPLY_S, LINK_ROUND_S
from network import LOWEST

CLOCKS_S = 0.5  # a site has the time of day from the controllers


def only_what_was_ordered_is_shown_and_to_all(e: Evidence) -> Iterator[str | None]:
    for state in e.every_state():
        if state.alert and state.current:
            orders = [order["channel"] for order in e.all("broadcast") if order["sent"] < state.t]
            left_out = [viewer for viewer, held in state.table.items() if held[1:3] != (state.alert, LOWEST)]
            yield unless(
                orders[-1:] == [state.alert] and not left_out,
                lambda: f"{state} shows channel {state.alert} after orders for {orders}, without {left_out[:3]}",
            )


def it_begins_and_ends_on_time(e: Evidence) -> Iterator[str | None]:
    """Being cut off excuses no late end, unless the operator ended it early."""
    orders = e.all("broadcast")
    for order, following in zip(orders, [later["sent"] for later in orders[1:]] + [math.inf]):
        early = [end for end in e.all("broadcast ended") if order["t"] < end["sent"] < following]
        soonest, latest = (early[0][t] if early else order[t] + order["seconds"] for t in ("sent", "t"))
        for site in list(e.states):
            states = [state for state in e.during(site, order["sent"], following) if state.current]
            began = next((s.t for s in states if s.alert), math.inf)
            ended = next((s.t for s in states if began < s.t and not s.alert), math.inf)
            excused = [o for o in e.outages(site) if early or not o.get("what", "").startswith("cut off")]
            yield unless(
                e.within(site, APPLY_S + LINK_ROUND_S * e.is_linked(site), order["t"], began, e.outages(site))
                and soonest - CLOCKS_S <= ended
                and e.within(site, APPLY_S, latest, ended, excused)
                and not any(s.alert for s in states if ended < s.t),
                lambda: f"site {site} showed {order} from {began:.3f} to {ended:.3f}, for an end at {latest:.3f}",
            )


def a_cut_off_site_only_takes_its_viewers_back(e: Evidence) -> Iterator[str | None]:
    """This is all that a record may do which is marked as never to be stored."""
    for state in e.every_state():
        if state.ends_unheard and state.before and state.before.rank < state.rank:
            cut_off = any(f["since"] < state.t < f["t"] + 1 for f in e.faults("agent", state.site, "cut off"))
            wrong = [viewer for viewer, old, new in state.changes if not old or not new or new.kbps > LOWEST]
            ends = state.before.alert and not state.alert
            yield unless(cut_off and ends and not wrong, lambda: f"{state} was not stored, and moved {wrong[:3]}")


CHECKS = {
    only_what_was_ordered_is_shown_and_to_all: 0,
    it_begins_and_ends_on_time: 0,
    a_cut_off_site_only_takes_its_viewers_back: 0,
}
