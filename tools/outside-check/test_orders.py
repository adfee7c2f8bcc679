"""The story with an operator's orders in it passes, and fails once a site does more or less than was ordered."""

import unittest

from judge import budget, orders
from network import NOT_ENTITLED, STOPPED
from story import HIGH, LOW, add, change, complaints, delivery, drop, event, row


def planned(start, end):
    """The story's budget is 400 from 20 s to 30 s."""
    return add(event("plan taken", 1, kbps=400)), add(event("plan", 1, kbps=400, start=start, end=end)), drop("restart")


def stopped(state):
    return add(event("stop", 0.9, viewer=HIGH, sent=0.8, state=state))


LEAVES = add(delivery(3, 3, 600_000, row(HIGH, 3, 0, channel=0)))
NO_MORE = [drop(name) for name in ("low parked", "high raised", "handoff ends", "refilled", "back")]
LIMITED = change(f"person {HIGH}", packages=["some"])
RESERVE = add(event("reserve", 41, channel=9))
HANDS_OFF = change("low parked", rows=[row(HIGH, 5, 400, leaving=[5000]), row(LOW, 5, 0)])
BOUND = [change(name, kbps=5399) for name in ("cut", "copy of the cut")]
STORIES = {  # each check's true story, and then false ones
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
    budget.deliveries_fit: [(*planned(21, 30), HANDS_OFF), (*planned(19.9, 30), HANDS_OFF), (*planned(21, 30), HANDS_OFF, *BOUND)],
}


class OrdersTest(unittest.TestCase):
    def test_only_the_true_stories_pass(self):
        for check, stories in STORIES.items():
            for n, doctors in enumerate(stories):
                with self.subTest(check=check.__name__, story=n):
                    self.assertEqual(n > 0, bool(complaints(check, *doctors)))
