"""A site that plans passes every check with a lawful void, early cut and opening, and each fault in them is caught."""

import unittest

from judge import chain, fallback, fresh, never_dropped, priority
from judge.evidence import Evidence
from judge.verdict import tally
from network import BUDGET, REFUSED
from story import HIGH, LATECOMER, LOW, add, change, complaints, declared, delivery, doctored, drop, event, fault
from story import answer, opening, owner, record, row
from test_fallback import named


def step(version: int, parent: int, kbps: int, *rows: list, early: bool = False, refusals: tuple = ()) -> dict:
    return record(version, kbps, *rows, refusals=refusals) | {"parent": parent, "early": early}


def cut(*rows: list, parent: int = 10) -> dict:
    return {"rows": rows, "decisions": [step(11, 0, 30_000), step(12, parent, 5500, *rows, early=True)]}


def opened(high_kbps: int, low_kbps: int, low_number: int = 1036) -> dict:
    return opening(1036, row(HIGH, 1036, high_kbps), row(LOW, low_number, low_kbps))


# At 90 s the site is cut off as its link is cut. The owner voids version 11, and a successor later opens the site.
LAWFUL = (
    change("ledger", final=False),
    named(
        away=fault("cut off", "agent-a", 90, 100),
        shrinks=event("capacity", 90.1, link="a2", kbps=5500),
        cuts=delivery(90.2, 12, 5500, link="a2") | cut(row(LOW, 12, 400, BUDGET)),
        told=event("assigned", 90.3, viewer=LOW, place=(12, 2, 400)),
        stored=event("ledger", 101, sent=100.9, final=False, version=12, owner=owner(1, 1))
        | {"budget": {"declarations": [{"sequence": 8}]}}
        | {"rows": [[HIGH, 7, 1, 5000, "0b", 2], [LOW, 12, 2, 400, "0c", 4]]},
        opens=delivery(110, 1036, 5500, link="a2") | opened(5000, 400),
        last=event("counters", 120, link="a2", at=120, bytes=0, groups=[(1, 5000, 2), (2, 400, 4)]),
    ),
)
ASKS = add(event("request", 111.5, viewer=LATECOMER, key=15, channel=3))
REFUSAL = step(1037, 1036, 5500, refusals=((LATECOMER, 3, 15, 4),))
PENDING = add(declared(111, 10, 1000, "pending", 0))
BEHIND = change("ledger", version=8, rows=[[HIGH, 7, 1, 5000, "0b", 2], [LOW, 8, 2, 5000, "0c", 4]])

PLANTED = [
    (chain.records_follow_what_was_delivered, change("cuts", **cut(row(LOW, 12, 400), parent=11))),
    (chain.nobody_hears_of_a_void_version, add(event("assigned", 90.3, viewer=LOW, place=(11, 2, 2500)))),
    (chain.an_opening_renumbers_all_and_raises_nobody, change("opens", **opened(5000, 400, low_number=12))),
    (chain.an_opening_renumbers_all_and_raises_nobody, change("opens", budget=30_000, **opened(5000, 1000))),
    (chain.what_was_delivered_is_stored, BEHIND),
    (chain.an_unsaved_cut_is_told_only_once_stored, add(fault("full disk", "forwarder-a", 89, 92))),
    (chain.pending_declarations_bind, PENDING, ASKS, add(delivery(112, 1037, 5500) | {"decisions": [REFUSAL]})),
    (chain.pending_declarations_bind, PENDING, add(delivery(117, 1036, 5500) | {"decisions": []})),
    (priority.nobody_is_lowered_past_a_tier_that_fits, change("opens", **opened(2500, 400))),
    (fallback.it_only_lowers_or_parks, change("cuts", **cut(row(HIGH, 12, 400), row(LOW, 12, 2500)))),
    (fallback.it_is_numbered_above_the_table, change("cuts", **cut(row(LOW, 11, 400)))),
    (fallback.it_keeps_priority, change("cuts", **cut(row(HIGH, 12, 2500)))),
    (fallback.it_answers_a_real_cut, drop("shrinks")),
    (fallback.it_needs_a_controller_heard_within_500_ms, change("away", since=89.6)),
    (fallback.the_controllers_take_it_in, change("stored", sent=106, t=106.1)),
]


class ChainTest(unittest.TestCase):
    def test_a_lawful_chain_breaks_nothing(self) -> None:
        self.assertEqual([], tally("story", doctored(*LAWFUL)).problems)
        for check in chain.CHECKS:
            with self.subTest(check.__name__):
                self.assertEqual({None}, set(check(Evidence(doctored(*LAWFUL)))))

    def test_a_delivered_move_may_be_in_the_tail(self) -> None:
        in_tail = change("ledger", unconfirmed=[LOW])
        self.assertFalse(complaints(chain.what_was_delivered_is_stored, *LAWFUL, BEHIND, in_tail))

    def test_a_voided_version_never_comes_alone_even_in_an_upgrade(self) -> None:
        alone = add(delivery(90.19, 11, 30_000, link="a2") | {"decisions": [step(11, 0, 30_000)]})
        upgraded = (*LAWFUL, add(event("upgrade", 1)))
        for story, parent in ((upgraded, 10), (upgraded, 11), (LAWFUL, 10)):
            rest = change("cuts", decisions=cut(row(LOW, 12, 400), parent=parent)["decisions"][1:])
            self.assertTrue(complaints(chain.records_follow_what_was_delivered, *story, alone, rest))

    def test_an_opening_raises_late_only_after_a_restart_and_on_a_report_from_before_it(self) -> None:
        held = row(HIGH, 7, 5000), row(LOW, 12, 400)
        back = add(delivery(104, 12, 5500, *held, whole=True, link="a3")), add(event("clock", 0, link="a3", offset=0))
        raised = change("opens", link="a3", budget=30_000, **opened(5000, 1000))
        kill = add(fault("kill", "forwarder-a", 102, 103))
        in_time, weak, late = (
            add(event("report", t, viewer=LOW, measured=t, kbps=kbps)) for t, kbps in ((101, 2000), (101, 900), (104.5, 2000))
        )
        for more, broken in (((kill, in_time), False), ((in_time,), True), ((kill, weak), True), ((kill, late), True)):
            for check in chain.an_opening_renumbers_all_and_raises_nobody, fresh.moves_up_rest_on_a_fresh_report:
                self.assertEqual(broken, bool(complaints(check, *LAWFUL, *back, raised, *more)))

    def test_an_opening_drops_a_sleeper_only_for_its_own_leave_from_before_a_restart(self) -> None:
        gone = add(event("silence", 120, viewer=LOW, since=102.5)), change("opens", **opening(1036, row(HIGH, 1036, 5000)))
        without = change("opens", whole=True)
        kill = add(fault("kill", "forwarder-a", 102, 103))
        leave, late_leave, zap = (
            add(event("request", t, viewer=LOW, key=15, channel=channel)) for t, channel in ((102.1, 0), (103.1, 0), (102.1, 3))
        )
        refused = add(answer(102.2, LOW, 15, REFUSED))
        cases = (kill, leave), (leave,), (kill,), (kill, late_leave), (kill, zap), (kill, leave, refused)
        opened_since = add(delivery(105, 1020, 5500, link="a2") | opening(1020, row(HIGH, 1020, 5000), row(LOW, 1020, 400)))
        found = [bool(complaints(never_dropped.silent_viewers_stay, *LAWFUL, *gone, without, *more)) for more in cases]
        self.assertEqual([False, True, True, True, True, True], found)
        self.assertTrue(complaints(never_dropped.silent_viewers_stay, *LAWFUL, *gone, without, kill, leave, opened_since))

    def test_every_rule_can_be_broken(self) -> None:
        self.assertLessEqual(set(chain.CHECKS), {check for check, *_ in PLANTED})
        for n, (check, *doctors) in enumerate(PLANTED):
            with self.subTest(check.__name__, n=n):
                self.assertTrue(complaints(check, *LAWFUL, *doctors))
