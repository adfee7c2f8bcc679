"""The story with an operator's orders in it passes, and fails once a site does more or less than was ordered."""

import unittest

from judge import broadcast, budget, cut_off, never_dropped, orders
from network import ADMITTED, NOT_ENTITLED, STOPPED
from story import HIGH, LATECOMER, LOW, add, answer, change, complaints, delivery, drop, event, record, row

ALERT = 50
WAY_BACK = row(HIGH, 11, 400), row(LOW, 11, 400)


def shown(t=60, back=WAY_BACK, alerted=(HIGH, LOW), channel=ALERT):
    """A broadcast is ordered at 48 s for 12 s. The site is cut off from 50 s, and ends it at `t`."""
    unheard = record(11, 20_000, *back) | {"unheard": True}
    return (
        *map(drop, ("dark", "refilled", "back", "disk lost")),
        add(event("broadcast", 48, sent=47.9, channel=channel, seconds=12)),
        add(delivery(48.1, 10, 20_000, *(row(v, 10, 400, channel=ALERT) for v in alerted)) | {"alert": ALERT}),
        add(delivery(t, 11, 20_000, *back) | {"decisions": [unheard]}),
    )


def linked(kbps, channel):
    """Two sites behind the link each carry one group."""
    tables = [(2, row(LATECOMER, 1, 5000, channel=1)), (3, row(LATECOMER, 1, 5000, channel=channel))]
    return (
        *(add(delivery(1, 1, 9000, held, whole=True) | {"site": site}) for site, held in tables),
        add(event("link budget", 2, sent=1.9, kbps=kbps, in_force=True)),
    )


def planned(start, end):
    """The story's budget is 400 from 20 s to 30 s."""
    return add(event("plan taken", 1, kbps=400)), add(event("plan", 1, kbps=400, start=start, end=end)), drop("restart")


def stopped(state):
    return add(event("stop", 0.9, viewer=HIGH, sent=0.8, state=state))


LEAVES = add(delivery(3, 3, 600_000, row(HIGH, 3, 0, channel=0)))
NO_MORE = [drop(name) for name in ("low parked", "high raised", "handoff ends", "refilled", "back")]
LIMITED = change(f"person {HIGH}", packages=["some"])
RESERVE = add(event("reserve", 41, channel=9))
ZAPS = add(event("request", 49, viewer=LOW, key=20, channel=7)), add(answer(49.1, LOW, 20, ADMITTED))
HANDS_OFF = change("low parked", rows=[row(HIGH, 5, 400, leaving=[5000]), row(LOW, 5, 0)])
BOUND = [change(name, kbps=5399) for name in ("cut", "copy of the cut")]
STORIES = {  # each check's true story, and then false ones
    orders.the_union_fits_the_link: [linked(5000, 1), linked(9999, 2)],
    orders.planned_cuts_keep_their_times: [planned(25, 30), planned(36, 37), planned(19, 30), planned(21, 24), planned(25, 31)],
    orders.a_reserve_is_kept_while_it_fits: [
        (RESERVE, *(change(name, reserved=[(9, 400)]) for name in ("refilled", "back"))),
        (RESERVE,),
    ],
    orders.nobody_is_parked_while_the_lowest_tiers_fit: [(), (change("low parked", budget=800),)],
    orders.packages_decide_what_a_viewer_may_ask_for: [
        (LIMITED,),
        (LIMITED, change("high asks", channel=60)),
        (change("latecomer refused", reason=NOT_ENTITLED),),
    ],
    orders.just_the_stopped_are_shut_out: [
        (stopped("pending"), LEAVES, *NO_MORE),
        (stopped("in_force"), LEAVES, *NO_MORE),
        (stopped("pending"),),
        (change("latecomer refused", reason=STOPPED),),
    ],
    broadcast.only_what_was_ordered_is_shown_and_to_all: [shown(), shown(alerted=[HIGH]), shown(channel=51)],
    broadcast.it_begins_and_ends_on_time: [shown(), shown(59), shown(66)],
    broadcast.a_cut_off_site_only_takes_its_viewers_back: [
        shown(),
        shown(back=[row(HIGH, 11, 1000)]),
        (*shown(), drop("cut off")),
    ],
    budget.deliveries_fit: [(*planned(21, 30), HANDS_OFF), (*planned(19.9, 30), HANDS_OFF), (*planned(21, 30), HANDS_OFF, *BOUND)],
    cut_off.assignments_are_kept: [shown(), (*shown(), add(delivery(65, 12, 20_000, row(LOW, 12, 1000))))],
    never_dropped.changes_follow_requests: [shown(), shown(back=[WAY_BACK[0], row(LOW, 11, 400, channel=9)])],
    never_dropped.admissions_are_delivered: [
        (*shown(back=[WAY_BACK[0], row(LOW, 11, 400, channel=7)]), *ZAPS),
        (*shown(), *ZAPS),
    ],
}


class OrdersTest(unittest.TestCase):
    def test_only_the_true_stories_pass(self):
        for check, stories in STORIES.items():
            for n, doctors in enumerate(stories):
                with self.subTest(check=check.__name__, story=n):
                    self.assertEqual(n > 0, bool(complaints(check, *doctors)))
