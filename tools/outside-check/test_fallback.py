"""A lawful fallback passes every check, and a record that breaks any one of its rules is caught."""

import copy
import unittest

from judge import budget, cut_off, durable, fallback, fresh
from judge.evidence import Evidence
from judge.verdict import tally
from network import BUDGET, UPLINK_KBPS
from story import HIGH, LOW, add, change, complaints, declared, delivery, doctored, drop, event, fault, opening, row


def named(**extras):
    return lambda events: events.update(copy.deepcopy(extras))


FALLEN = row(HIGH, 7, 5000), row(LOW, 11, 400, BUDGET)
# At 90 s the site is cut off as its link is cut. It falls back, and keeps that through a restart of its forwarder.
LAWFUL = (
    change("ledger", final=False),
    named(
        away=fault("cut off", "agent-a", 90, 100),
        shrinks=event("capacity", 90.1, link="a2", kbps=5500),
        falls=delivery(90.2, 10, 5500, FALLEN[1], link="a2", fallback=11),
        told=event("assigned", 90.3, viewer=LOW, place=(11, 2, 400)),
        crash=fault("kill", "forwarder-a", 93, 94),
        clock=event("clock", 0, link="a3", offset=0),
        restarted=delivery(94, 10, 5500, *FALLEN, whole=True, link="a3", fallback=11),
        opens=delivery(100.5, 12, 5500, link="a3") | opening(12, row(HIGH, 12, 5000), row(LOW, 12, 400, BUDGET)),
        last=event("counters", 120, link="a3", at=120, bytes=0, groups=[(1, 5000, 2), (2, 400, 4)]),
    ),
)


def falls_at(t):
    return change("shrinks", t=t - 0.01), change("falls", t=t, at=t), change("told", t=t + 0.01)


PLANTED = [
    (fallback.only_records_and_fallbacks_change_a_table, change("falls", fallback=0)),
    (fallback.only_records_and_fallbacks_change_a_table, change("restarted", rows=[FALLEN[0], row(LOW, 11, 0)])),
    (fallback.it_only_lowers_or_parks, change("falls", rows=[row(HIGH, 11, 400), row(LOW, 11, 2500)])),
    (fallback.it_only_lowers_or_parks, change("falls", rows=[row(LOW, 11, 0, channel=0)])),
    (fallback.it_only_lowers_or_parks, change("falls", rows=[row(LOW, 11, 400, channel=1)])),
    (fallback.it_is_numbered_above_the_table, change("falls", rows=[row(LOW, 9, 400)])),
    (fallback.it_is_numbered_above_the_table, change("falls", fallback=12, rows=[row(LOW, 12, 400)])),
    (fallback.it_is_numbered_above_the_table, change("falls", version=11)),
    (fallback.it_keeps_priority, change("falls", rows=[row(HIGH, 11, 2500)])),
    (fallback.it_keeps_priority, change("falls", rows=[row(LOW, 11, 0)])),
    (fallback.it_answers_a_real_cut, drop("shrinks")),
    (fallback.it_answers_a_real_cut, drop("shrinks"), add(declared(90, 7, 5500, "superseded", 10, late=True))),
    (
        fallback.it_answers_a_real_cut,
        change("shrinks", t=85),
        add(event("capacity", 86, link="a2", kbps=UPLINK_KBPS)),
    ),
    (fallback.it_needs_a_controller_heard_within_500_ms, *falls_at(90.51)),
    (fallback.it_needs_a_controller_heard_within_500_ms, drop("falls"), change("shrinks", t=92)),
    (fallback.it_needs_a_disk, add(fault("full disk", "forwarder-a", 89, 92))),
    (fallback.the_controllers_take_it_in, drop("opens")),
    (fallback.the_controllers_take_it_in, change("opens", t=106.1, at=106.1)),
    (fallback.the_controllers_take_it_in, change("opens", version=11)),
    (fallback.the_controllers_take_it_in, change("opens", rows=[row(LOW, 11, 0)])),
    (budget.deliveries_fit, change("falls", rows=[])),
    (durable.nothing_is_told_before_it_is_saved, change("told", t=90.19)),
    (durable.numbers_mean_one_place, change("told", place=(11, 2, 0))),
    (durable.moved_viewers_are_told, drop("told"), add(event("report", 110, viewer=LOW, measured=110, kbps=1))),
    (durable.forwarder_keeps_its_table, change("restarted", fallback=0)),
    (cut_off.assignments_are_kept, add(delivery(96, 10, 30_000, row(LOW, 9, 1000), link="a3"))),
    (cut_off.assignments_are_kept, *falls_at(92.5)),
    (fresh.moves_up_rest_on_a_fresh_report, change("opens", rows=[row(LOW, 12, 1000)])),
]


class FallbackTest(unittest.TestCase):
    def test_a_lawful_fallback_breaks_nothing(self):
        self.assertEqual([], tally("story", doctored(*LAWFUL)).problems)
        for check in fallback.CHECKS:
            with self.subTest(check.__name__):
                self.assertEqual({None}, set(check(Evidence(doctored(*LAWFUL)))))

    def test_a_declaration_is_grounds_too(self):
        operator = drop("shrinks"), add(declared(90, 10, 5500, "pending", 0))
        self.assertEqual([], tally("story", doctored(*LAWFUL, *operator)).problems)

    def test_the_lease_lasts_500_ms(self):
        self.assertFalse(complaints(fallback.it_needs_a_controller_heard_within_500_ms, *LAWFUL, *falls_at(90.49)))

    def test_every_rule_can_be_broken(self):
        self.assertLessEqual(set(fallback.CHECKS), {check for check, *_ in PLANTED})
        for n, (check, *doctors) in enumerate(PLANTED):
            with self.subTest(check.__name__, n=n):
                self.assertTrue(complaints(check, *LAWFUL, *doctors))
