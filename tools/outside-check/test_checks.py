"""Every check passes a short true story of one site, and fails it once the story is doctored."""

import unittest

from judge import budget, cut_off, durable, failover, fallback, fresh, handoff, never_dropped, overrides, priority
from judge import chain, orders, recovery, standby
from judge.evidence import Evidence
from judge.verdict import PROMISES, tally, verdict
from network import ADMITTED, AGENT_CHANGED, AMPLE_KBPS, BUDGET, OWN_LINK, PENDING, RECOVERY, REFUSED
from story import FORGER, HIGH, LATECOMER, LOW, add, answer, change, complaints, declared, delivery, doctored, drop
from story import event, fault, owner, record, row
from test_orders import STORIES


def kept_room(kbps, request=True):
    """A critical viewer is refused, and 9 s later a basic one joins, or resumes, under this budget."""
    refused = change("low parked", refusals=[(LATECOMER, 3, 13, 1)]), change("latecomer asks", t=19.9)
    gains = change("low resumes", t=29, at=29, budget=kbps, **({"rows": [row(FORGER, 5, 400)]} if request else {}))
    return *refused, add(event("request", 28, viewer=FORGER, key=10 + FORGER, channel=FORGER)), gains


def robbed(kbps, last_report_s):
    """The premium viewer was last measured then, below its goal. At 32 s the basic one is raised under this budget."""
    reports = [
        add(event("report", t, viewer=HIGH, measured=t, kbps=AMPLE_KBPS))
        for t in range(last_report_s - 12, last_report_s + 1)
    ]
    raised = change("high raised", budget=kbps, rows=[row(LOW, 7, 5000, RECOVERY)])
    short = change("high joins", rows=[row(HIGH, 2, 400)]), drop("high reports"), drop("restart"), drop("bait")
    untroubled = (
        drop("leader stumbles"),
        drop("owner dies"),
        add(event("request", 29, viewer=LATECOMER, key=9, channel=3)),
    )
    asked = change("low resumes", refusals=[(LATECOMER, 3, 9, 4)]), change("high admitted", t=1.15)
    return *reports, raised, *short, *untroubled, *asked, *LOW_STAYS


def ended_cut(*rows, kbps=30_000):
    """While the site is cut off, a cut to 1,000 comes and goes. On its return this is delivered."""
    return add(declared(52, 7, 1000, "pending", 0)), change("back", budget=kbps, rows=rows)


LAST_PERCENT = change("start", budget=6000), change("low joins", budget=6000), change("low lowered", budget=6000)
LOW_STAYS = drop("handoff ends"), drop("low raised")
DOCTORED = [
    (durable.numbers_mean_one_place, change("low told", place=(9, 2, 2500))),
    (durable.nothing_is_told_before_it_is_saved, change(f"{LOW} told of 4", t=9.99)),
    (durable.moved_viewers_are_told, change(f"{LOW} told of 4", t=15.1), add(fault("kill", "owner-a", 10, 14))),
    (durable.moved_viewers_are_told, change(f"{LOW} told of 4", t=16.1), add(fault("kill", "agent-a", 10, 11))),
    (budget.in_force_means_saved, change("declared while cut off", state="in_force")),
    (budget.in_force_means_saved, change("disk lost", what="kill, full disk"), change("dark", budget=600_000)),
    (durable.ledger_keeps_what_was_heard, change("ledger", version=5)),
    (durable.forwarder_matches_the_ledger, change("ledger", rows=[[HIGH, 7, 1, 5000, "0b", 2]])),
    (durable.forwarder_keeps_its_table, change("disk lost", what="kill")),
    (durable.bad_disks_are_refilled, change("refilled", t=62, at=62)),
    (durable.everyone_is_told_in_the_end, drop("low told")),
    (durable.moved_viewers_are_told, change(f"{LOW} told of 4", t=15.1)),
    (durable.declarations_are_kept, change("due", budget={"declarations": [{"sequence": 6}]})),
    (budget.ledger_fits, change("declared while cut off", kbps=5999)),
    (budget.deliveries_fit, change("low lowered", rows=[row(LOW, 4, 400, BUDGET, [5000])])),
    (budget.declarations_bind_the_site, change("cut", t=9.95)),
    (budget.declarations_bind_the_site, change("low follows", budget=600_000)),
    (budget.load_never_rises_past_the_link, change("link reading", kbps=9_000)),
    (budget.link_readings_bind_the_site, change("link reading", kbps=19_000)),
    (budget.counters_obey, change("counted again", bytes=700_000)),
    (budget.late_declarations_do_nothing, change("late", state="in_force")),
    (budget.late_declarations_do_nothing, add(delivery(12.5, 4, 500_000))),
    (handoff.two_groups_for_two_seconds, change("handoff ends", t=34.1, at=34.1)),
    (
        handoff.two_groups_for_two_seconds,
        change("back", rows=[row(HIGH, 7, 5000, RECOVERY, [400])]),
        change("counted", t=75),
    ),
    (handoff.two_groups_for_two_seconds, change("high raised", rows=[row(HIGH, 7, 5000, RECOVERY, [400, 1000])])),
    (
        handoff.nothing_shows_a_handoff_past_its_deadline,
        add(fault("pause", "forwarder-a", 32.5, 34.4)),
        add(delivery(34.5, 7, 20_000, row(HIGH, 7, 5000, RECOVERY, [400]))),
        change("handoff ends", t=34.6, at=34.6),
    ),
    (handoff.groups_carry_their_top_priority, change("counted", groups=[(1, 5000, 4), (2, 400, 4)])),
    (never_dropped.changes_follow_requests, change("low lowered", rows=[row(LOW, 4, 0, BUDGET, channel=0)])),
    (never_dropped.changes_follow_requests, add(delivery(13.5, 4, 5400, row(LATECOMER, 4, 400)))),
    (never_dropped.admissions_are_delivered, change("low admitted", t=2.05)),
    (never_dropped.refusals_have_a_reason_and_no_effect, change("latecomer refused", reason=0)),
    (never_dropped.refusals_have_a_reason_and_no_effect, change("ledger", rows=[[LATECOMER, 7, 3, 400, "0d", 4]])),
    (never_dropped.retries_get_the_same_answer, change("high admitted again", outcome=REFUSED)),
    (never_dropped.a_running_agent_answers, change("latecomer refused", t=15.5)),
    (never_dropped.a_running_agent_answers, drop("latecomer refused")),
    (never_dropped.altered_tickets_are_not_welcomed, add(event("welcome", 1, viewer=FORGER, clock=1))),
    (overrides.deliveries_carry_the_right_priority, change("person 1", priority=3)),
    (overrides.deliveries_carry_the_right_priority, change("override", t=21, sent=20, priority=1)),
    (overrides.in_force_overrides_are_in_the_ledger, change("override", priority=1)),
    *(
        (priority.nobody_is_lowered_past_a_tier_that_fits, change("low lowered", budget=kbps, rows=rows))
        for kbps, rows in (
            (5500, [row(HIGH, 4, 400, BUDGET)]),
            (5500, [row(HIGH, 4, 400, OWN_LINK)]),
            (1500, [row(HIGH, 4, 400, BUDGET), row(LOW, 4, 1000, BUDGET)]),
            (4800, [row(HIGH, 4, 400, BUDGET), row(LOW, 4, 400, BUDGET)]),
        )
    ),
    (priority.nobody_is_lowered_past_a_tier_that_fits, change("low parked", budget=800)),
    (priority.nobody_is_lowered_past_a_tier_that_fits, change("low parked", rows=[row(HIGH, 5, 0, BUDGET)])),
    (
        priority.nobody_is_lowered_past_a_tier_that_fits,
        change("back", version=11, decisions=[record(10, 1000, row(HIGH, 10, 0)), record(11, 30_000)]),
    ),
    (priority.refused_only_when_nothing_makes_room, change("back", refusals=[(LATECOMER, 3, 14, 4)])),
    (priority.nobody_is_admitted_to_the_slate, change("low joins", rows=[row(LOW, 3, 0)])),
    (priority.freed_room_goes_to_higher_ones_first, *robbed(5500, 31)),
    (priority.freed_room_goes_to_higher_ones_first, *robbed(5400, 31)),  # all of it, with the last 1%
    (priority.silent_viewers_keep_their_claims, *robbed(5500, 18)),
    (priority.nobody_is_lowered_past_a_tier_that_fits, *LAST_PERCENT),
    (recovery.the_parked_resume_at_once, change("low resumes", rows=[]), drop("restart")),
    (recovery.ended_cuts_move_nobody, *ended_cut(row(HIGH, 10, 400, BUDGET))),
    (recovery.ended_cuts_move_nobody, *ended_cut(kbps=1000)),
    (fresh.moves_up_rest_on_a_fresh_report, change("high reports", measured=26.9)),
    (fresh.no_record_raises_anyone_unmeasured, change("refilled", version=10, rows=[row(LOW, 10, 5000)])),
    (fresh.moves_down_for_the_link_rest_on_one, change("low narrows", measured=37.9)),
    (fresh.moves_down_for_the_link_rest_on_one, change("low narrows", kbps=AMPLE_KBPS)),
    (cut_off.assignments_are_kept, drop("refilled")),
    (cut_off.assignments_are_kept, add(delivery(60, 10, 20_000, row(LOW, 10, 400), link="a2"))),
    (cut_off.nothing_is_admitted, change("refused while cut off", outcome=ADMITTED)),
    (cut_off.requests_are_refused_once_noticed, change("refused while cut off", outcome=PENDING)),
    (cut_off.budgets_are_answered_pending, change("declared while cut off", state="in_force")),
    (cut_off.budgets_are_answered_pending, change("declared while cut off", state="superseded")),
    (never_dropped.silent_viewers_stay, add(delivery(5, 3, 600_000, row(HIGH, 3, 0, channel=0)))),
    (recovery.the_passed_over_are_raised_in_time, change("high raised", t=38.1, at=38.1), *LOW_STAYS),
    (recovery.room_is_kept_after_a_refusal, *kept_room(800)),
    (standby.an_epoch_has_one_owner, add(event("redirect", 5, viewer=LOW, epoch=1, port=2))),
    (standby.only_the_owner_gets_requests_committed, change("low asks", port=2)),
    (
        standby.only_the_owner_gets_requests_committed,
        change("high asks", port=2),
        change("ledger", owner=owner(2, 2)),
    ),
    (standby.takeovers_settle_requests, change("low admitted", t=4.1)),
    (standby.takeovers_settle_requests, change("owner dies", what="pause"), change("low admitted", t=4.1)),
    (standby.takeovers_restore_service, change("low admitted", outcome=REFUSED)),
    (failover.two_controllers_serve_after_a_restart, change("restart", started=24.9)),
    (failover.cuts_outlast_their_leader, change("ambush", t=4.9)),
    (failover.copies_of_a_declaration_agree, change("copy of the cut", state="superseded")),
]
EVERY_CHECK = [check for promise in PROMISES for check in promise.CHECKS if promise not in (fallback, chain)]
OTHER_STORIES = {
    recovery.room_is_kept_after_a_refusal: kept_room(1200),
    recovery.ended_cuts_move_nobody: ended_cut(),
    priority.silent_viewers_keep_their_claims: (*robbed(10_000, 18), change("person 1", habit="silent")),
    recovery.the_parked_resume_at_once: [change("low parked", budget=800, t=29, at=29)],
}
OTHER_STORIES |= {check: true for check, (true, *_) in STORIES.items() if check in orders.CHECKS}


def problems(*doctors):
    return verdict([tally("story", doctored(*doctors))], whole=True, short=False).problems


class ChecksTest(unittest.TestCase):
    def test_every_check_judges_the_true_story_and_passes_it(self):
        for check in EVERY_CHECK:
            with self.subTest(check.__name__):
                doctors = OTHER_STORIES.get(check, ())
                self.assertEqual({None}, set(check(Evidence(doctored(*doctors)))))

    def test_a_viewer_may_be_dropped_only_after_260_s_of_silence(self):
        for check in (never_dropped.silent_viewers_stay, never_dropped.changes_follow_requests):
            gone = add(delivery(400, 11, 30_000, row(HIGH, 11, 0, channel=0), link="a2"))
            self.assertFalse(complaints(check, gone, change("high sleeps", since=140, t=410)))
            self.assertTrue(complaints(check, gone, change("high sleeps", since=142, t=410)))

    def test_every_check_can_fail(self):
        only_counts = {fresh.late_reports_that_would_move_a_viewer}
        self.assertEqual(set(EVERY_CHECK) - only_counts, {check for check, *_ in DOCTORED} | STORIES.keys())
        for n, (check, *doctors) in enumerate(DOCTORED):
            with self.subTest(check.__name__, n=n):
                self.assertTrue(complaints(check, *doctors))

    def test_a_bad_disk_excuses_one_lost_table_however_slowly_its_forwarder_stops(self):
        slowly = add(delivery(55.2, 9, 20_000))
        self.assertFalse(complaints(durable.forwarder_keeps_its_table, slowly))
        for link in ("a2", "a3"):
            again = add(delivery(75, 0, 0, whole=True, link=link)), add(event("clock", 0, link=link, offset=0))
            self.assertTrue(complaints(durable.forwarder_keeps_its_table, slowly, *again))

    def test_no_delivered_request_is_undone_even_if_it_was_unheard_and_lost_with_a_disk(self):
        asks = event("request", 71, viewer=LOW, key=15, channel=3)
        made = delivery(71.1, 11, 30_000, row(LOW, 11, 1000, channel=3), link="a2")
        undone = delivery(74, 12, 30_000, row(LOW, 12, 1000), link="a2")
        lost = fault("kill, empty disk", "forwarder-a", 72, 73)
        self.assertFalse(complaints(never_dropped.changes_follow_requests, *map(add, (asks, made, lost))))
        self.assertTrue(complaints(never_dropped.changes_follow_requests, *map(add, (asks, made, lost, undone))))

    def test_only_the_measured_stall_is_allowed_for(self):
        slow = change("latecomer refused", t=15.5)
        self.assertFalse(complaints(never_dropped.a_running_agent_answers, slow, add(event("stall", 14.6, since=14))))
        self.assertTrue(complaints(never_dropped.a_running_agent_answers, slow, add(event("stall", 14.4, since=14))))

    def test_only_a_node_that_is_concerned_may_have_waited_for_a_core(self):
        slow = change("latecomer refused", t=15.5)
        for node, excuses in {"agent-a2": True, "agent-b": False, "forwarder-a": False, "controller-0": False}.items():
            with self.subTest(node):
                wait = add(event("starved", 15, since=14, node=node))
                self.assertEqual(excuses, not complaints(never_dropped.a_running_agent_answers, slow, wait))

    def test_a_wait_for_a_core_excuses_at_most_5_s(self):
        longer = add(event("counters", 79, link="a2", at=79, bytes=0, groups=[]))
        wait = add(event("starved", 23, since=13, node="agent-a"))
        for answered, late in ((19.9, False), (20.1, True)):
            slow = change("latecomer refused", t=answered)
            self.assertEqual(late, bool(complaints(never_dropped.a_running_agent_answers, longer, wait, slow)))

    def test_a_starved_run_does_not_pass(self):
        longer = add(event("counters", 79, link="a2", at=79, bytes=0, groups=[(1, 5000, 2), (2, 1000, 4)]))
        for seconds, spoiled in ((0.4, False), (0.6, True)):
            waits = [add(event("starved", t, since=t - seconds, node="controller-0")) for t in range(11, 80)]
            result = verdict([tally("story", doctored(longer, *waits))], whole=False, short=False)
            self.assertEqual(([], not spoiled), (result.problems, result.passed()))

    def test_a_new_agent_may_not_refuse_the_old_join_of_a_viewer_that_has_left(self):
        left = add(event("request", 85, viewer=HIGH, key=15, channel=0))
        refused = [add(event("welcome", 90, viewer=HIGH, clock=2)), add(answer(92, HIGH, 11, REFUSED, AGENT_CHANGED))]
        self.assertTrue(complaints(never_dropped.retries_get_the_same_answer, left, *refused))

    def test_a_join_that_a_record_has_carried_out_is_never_refused(self):
        join = record(10, 30_000) | {"changes": [(LATECOMER, 3, 400, 1, 14, 4)]}
        undone = record(11, 30_000) | {"changes": [(LATECOMER, 0, 0, BUDGET, 0, 0)]}
        doctors = change("refused while cut off", t=70.2), change("back", version=11, decisions=[join, undone])
        self.assertTrue(complaints(never_dropped.refusals_have_a_reason_and_no_effect, *doctors))

    def test_no_record_takes_back_a_move_of_its_own_install_without_grounds(self):
        asks = add(event("request", 49.9, viewer=LOW, key=15, channel=3))
        cases = (fresh.no_record_raises_anyone_unmeasured, 400), (priority.nobody_is_lowered_past_a_tier_that_fits, 5000)
        for check, kbps in cases:
            changes = (1000, 1, 15), (kbps, BUDGET, 0), (1000, RECOVERY, 0)
            records = [record(10 + n, 30_000) | {"changes": [(LOW, 3, *c, 4)]} for n, c in enumerate(changes)]
            found = complaints(check, asks, change("back", version=12, decisions=records))
            self.assertTrue(any("record 12" in complaint for complaint in found))

    def test_one_who_enters_a_waiting_viewers_group_takes_its_room_unless_it_can_rise_with_it(self):
        for link_kbps, broken in ((AMPLE_KBPS, False), (1500, True)):
            beside = change("low resumes", rows=[row(HIGH, 6, 1000, RECOVERY), row(LOW, 6, 400, channel=HIGH)])
            enters = change("high raised", rows=[row(LOW, 7, 1000, RECOVERY, channel=HIGH)])
            doctors = *robbed(5500, 31), beside, enters, change("low reports", kbps=link_kbps)
            self.assertEqual(broken, bool(complaints(priority.freed_room_goes_to_higher_ones_first, *doctors)))

    def test_a_move_up_into_an_open_group_takes_a_claims_room_unless_staying_would_exceed_the_budget(self):
        for had_kbps, budget_kbps, broken in ((1000, 3900, True), (1000, 3899, False), (400, 3299, True)):
            open_group = row(FORGER, 6, 2500, channel=LOW)
            before = change("low resumes", rows=[row(LOW, 6, had_kbps, RECOVERY), open_group])
            enters = change("high raised", rows=[row(LOW, 7, 2500, RECOVERY)])
            found = complaints(priority.freed_room_goes_to_higher_ones_first, *robbed(budget_kbps, 31), before, enters)
            self.assertEqual(broken, any("record 7" in complaint for complaint in found))

    def test_two_that_open_a_group_together_do_not_excuse_each_other(self):
        before = change("low resumes", rows=[row(v, 6, 1000, RECOVERY, channel=LOW) for v in (LOW, FORGER)])
        rise = change("high raised", rows=[row(v, 7, 2500, RECOVERY, channel=LOW) for v in (LOW, FORGER)])
        found = complaints(priority.freed_room_goes_to_higher_ones_first, *robbed(3400, 31), before, rise)
        self.assertTrue(any("record 7" in complaint for complaint in found))

    def test_a_change_takes_uplink_if_its_viewer_could_share_a_group_where_it_is(self):
        for link_kbps, broken in ((AMPLE_KBPS, False), (600, True)):
            beside = change("low resumes", rows=[row(HIGH, 6, 1000, RECOVERY), row(LOW, 6, 400, channel=HIGH)])
            refused = change("high raised", rows=[], refusals=[(LOW, 3, 15, 4)])
            doctors = *robbed(2950, 31), beside, refused, change("low reports", kbps=link_kbps)
            found = complaints(priority.refused_only_when_nothing_makes_room, *doctors)
            self.assertEqual(broken, any(f"viewer {LOW} " in complaint for complaint in found))

    def test_a_change_that_costs_the_next_priority_nothing_may_take_the_room_of_a_higher_one(self):
        """The critical viewer can have 2,500 only while the other two could fall into one group."""
        for priority_waiting, budget_kbps, broken in ((1, 2950, False), (3, 2950, True), (1, 4000, True)):
            waiting = [FORGER, 6, 4, 400, [], priority_waiting, RECOVERY]
            beside = change("low resumes", rows=[row(HIGH, 6, 1000, RECOVERY), row(LOW, 6, 400, channel=HIGH), waiting])
            refused = change("high raised", rows=[], refusals=[(LOW, 3, 15, 4)])
            measured = add(event("report", 31, viewer=FORGER, measured=31, kbps=AMPLE_KBPS))
            doctors = *robbed(budget_kbps, 31), beside, refused, measured, change("low reports", kbps=600)
            found = complaints(priority.refused_only_when_nothing_makes_room, *doctors)
            self.assertEqual(broken, any(f"viewer {LOW} " in complaint for complaint in found))

    def test_a_repeated_request_that_leaves_a_parked_viewer_where_it_is_admits_nobody(self):
        asks = add(event("request", 21, viewer=LOW, key=15, channel=2))
        for key, broken in ((12, False), (15, True)):
            again = record(6, 400) | {"changes": [(LOW, 2, 0, 1, key, 4)]}
            shown = change("low resumes", rows=[row(LOW, 6, 0)], decisions=[again])
            self.assertEqual(broken, bool(complaints(priority.nobody_is_admitted_to_the_slate, asks, shown)))

    def test_the_last_percent_excuses_only_fitting_a_cut(self):
        check = priority.nobody_is_lowered_past_a_tier_that_fits
        self.assertFalse(complaints(check, change("low lowered", budget=6000)))
        self.assertTrue(complaints(check, *LAST_PERCENT))

    def test_a_silent_claim_lapses_after_15_s(self):
        self.assertFalse(complaints(priority.silent_viewers_keep_their_claims, *robbed(5500, 16)))

    def test_kept_room_does_not_hold_back_a_resumption(self):
        self.assertFalse(complaints(recovery.room_is_kept_after_a_refusal, *kept_room(800, request=False)))
        waits = change("low resumes", rows=[]), drop("restart")
        self.assertTrue(complaints(recovery.the_parked_resume_at_once, *kept_room(800, request=False), *waits))

    def test_a_restore_may_lose_only_what_no_site_had(self):
        restore, behind = add(event("restore", 75, since=72)), change("first ledger", t=73, sent=72.9)
        self.assertFalse(complaints(durable.ledger_keeps_what_was_heard, restore, behind))
        lost = change("ledger", version=8, rows=[[HIGH, 7, 1, 5000, "0b", 2], [LOW, 8, 2, 5000, "0c", 4]])
        self.assertTrue(complaints(chain.what_was_delivered_is_stored, restore, lost))

    def test_a_whole_run_needs_a_fault_that_met_its_cut(self):
        thin = "too thin: no leaders deposed by a brief pause"
        self.assertNotIn(thin, problems())
        self.assertIn(thin, problems(change("leader stumbles", since=9.94)))
        self.assertIn(thin, problems(change("successor", node="controller-0")))

    def test_a_run_that_tested_too_little_fails(self):
        found = problems(change("cut off", fired=False), add(event("trouble", 1, what="stuck")))
        self.assertIn("[story] did not fire: cut off of agent-a", found)
        self.assertIn("too thin: no controller was killed", found)
        self.assertIn("too thin: budget: deliveries fit needs 1000 cases", found)
        self.assertIn("[story] trouble: stuck", found)
        self.assertFalse(verdict([tally("nothing", [])], whole=False, short=True).passed())
