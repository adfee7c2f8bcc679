"""Every check passes a short true story of one site, and fails it once the story is doctored."""

import unittest

from judge import budget, cut_off, durable, failover, fresh, handoff, never_dropped, priority, recovery, standby
from judge.evidence import Evidence
from judge.verdict import PROMISES, judge
from network import ADMITTED, AGENT_CHANGED, AMPLE_KBPS, BUDGET, CUT_OFF, OWN_LINK, PENDING, RECOVERY, REFUSED

HIGH, LOW, LATECOMER, FORGER = 1, 2, 3, 4  # viewers; the first two watch the channel of their own number
PRIORITY_OF = {HIGH: 2, LOW: 4, LATECOMER: 4, FORGER: 4}
TELLINGS = (
    (10, LOW, 4, 400),
    (20, HIGH, 5, 400),
    (20, LOW, 5, 0),
    (30, LOW, 6, 400),
    (32, HIGH, 7, 5000),
    (35, LOW, 8, 5000),
)


def event(kind, t, **fields):
    return {"kind": kind, "t": t, "site": 0, **({"port": 1} if kind == "request" else {}), **fields}


def owner(epoch, port):
    return {"epoch": epoch, "viewer_address": f"127.0.0.1:{port}"}


def row(viewer, number, kbps, reason=1, leaving=(), channel=None):
    return [viewer, number, viewer if channel is None else channel, kbps, list(leaving), PRIORITY_OF[viewer], reason]


def delivery(t, version, kbps, *rows, whole=False, link="a1"):
    return event("delivery", t, link=link, at=t, saving=0, version=version, budget=kbps, whole=whole, rows=rows)


def record(version, kbps, *rows, refusals=()):
    """What gives these rows. A viewer's first place answers its first request."""
    changes = [(r[0], r[2], r[3], r[6], 10 + r[0] if r[1] == r[0] + 1 else 0) for r in rows]
    return {"version": version, "budget": kbps, "mend": False, "changes": changes, "refusals": refusals}


def declared(t, sequence, kbps, state, version, late=False):
    return event(
        "declared", t + 0.2, sent=t - 0.1, sequence=sequence, kbps=kbps, state=state, version=version, late=late
    )


def answer(t, viewer, key, outcome, reason=0):
    return event("answer", t, viewer=viewer, key=key, outcome=outcome, reason=reason)


def fault(what, node, since, until):
    return event("fault", until, what=what, node=node, since=since, fired=True)


def story():
    """Events by name."""
    events = {"clock 1": event("clock", 0, link="a1", offset=0), "clock 2": event("clock", 0, link="a2", offset=0)}
    for viewer, rank in PRIORITY_OF.items():
        habit = "forger" if viewer == FORGER else "steady"
        events[f"person {viewer}"] = event(
            "person", 0, viewer=viewer, priority=rank, device="tv", habit=habit, checks_in=True
        )
    last_rows = (row(HIGH, 7, 5000, RECOVERY), row(LOW, 9, 1000, OWN_LINK))
    return events | {
        "start": delivery(0, 1, 600_000, whole=True),
        "first ledger": event(
            "ledger", 0.5, sent=0.4, final=False, version=1, owner=owner(1, 1), budget={"declarations": []}, rows=[]
        ),
        "owner dies": fault("kill", "owner-a", 1.9, 6),
        "latecomer follows": event("welcome", 5, viewer=LATECOMER, clock=2),
        "high sleeps": event("silence", 9, viewer=HIGH, since=3),
        "high asks": event("request", 1, viewer=HIGH, key=11, channel=1),
        "high joins": delivery(1.1, 2, 600_000, row(HIGH, 2, 5000)),
        "high admitted": answer(1.2, HIGH, 11, ADMITTED),
        "high admitted again": answer(1.3, HIGH, 11, ADMITTED),
        "low asks": event("request", 2, viewer=LOW, key=12, channel=2),
        "low joins": delivery(2.1, 3, 600_000, row(LOW, 3, 5000)),
        "low admitted": answer(2.2, LOW, 12, ADMITTED),
        "cut": declared(10, 2, 5400, "in_force", 4),
        "copy of the cut": declared(10.1, 2, 5400, "in_force", 4) | {"copies": 2},
        "ambush": event("ambush", 9.9, kbps=5400, node="controller-0", by_link=False, warming=False),
        "leader stumbles": fault("brief pause", "controller-0", 9.91, 9.95),
        "successor": event("successor", 10.5, node="controller-1"),
        "low lowered": delivery(10, 4, 5400, row(LOW, 4, 400, BUDGET)),
        "late": declared(11, 1, 500_000, "superseded", 4, late=True),
        "counted": event("counters", 11, link="a1", at=11, bytes=0, groups=[(1, 5000, 2), (2, 400, 4)]),
        "counted again": event("counters", 12, link="a1", at=12, bytes=675_000, groups=[(1, 5000, 2), (2, 400, 4)]),
        "latecomer asks": event("request", 13, viewer=LATECOMER, key=13, channel=3),
        "latecomer refused": answer(13.1, LATECOMER, 13, REFUSED, BUDGET),
        "deep cut": declared(20, 4, 400, "in_force", 5),
        "low parked": delivery(20, 5, 400, row(HIGH, 5, 400, BUDGET), row(LOW, 5, 0, BUDGET))
        | {"refusals": [(LATECOMER, 3, 13)]},
        "relief": declared(30, 6, 20_000, "in_force", 6),
        "relief lasts": event("relief", 49, since=29.9),
        "restart": fault("second restart", "controller-1", 27, 36) | {"started": 29, "disk": "old"},
        "low resumes": delivery(30, 6, 20_000, row(LOW, 6, 400, RECOVERY)),
        "link reading": event("capacity", 25, link="a1", kbps=20_000),
        "link recovers": event("capacity", 45, link="a1", kbps=600_000),
        "high reports": event("report", 31, viewer=HIGH, measured=31, kbps=AMPLE_KBPS),
        "low reports": event("report", 31, viewer=LOW, measured=31, kbps=AMPLE_KBPS),
        "high raised": delivery(32, 7, 20_000, row(HIGH, 7, 5000, RECOVERY, [400])),
        "handoff ends": delivery(33, 7, 20_000, row(HIGH, 7, 5000, RECOVERY)),
        "low raised": delivery(35, 8, 20_000, row(LOW, 8, 5000, RECOVERY)),
        "bait": event("report", 37, viewer=HIGH, measured=31, kbps=300),
        "low narrows": event("report", 40, viewer=LOW, measured=40, kbps=1500),
        "low follows": delivery(43, 9, 20_000, last_rows[1]),
        **{
            f"{viewer} told of {number}": event("assigned", t, viewer=viewer, place=(number, viewer, kbps))
            for t, viewer, number, kbps in TELLINGS
        },
        "high told": event("assigned", 44, viewer=HIGH, place=(7, 1, 5000)),
        "low told": event("assigned", 44, viewer=LOW, place=(9, 2, 1000)),
        "cut off": fault("cut off", "agent-a", 50, 70),
        "asks while cut off": event("request", 53, viewer=LATECOMER, key=14, channel=3),
        "refused while cut off": answer(53.1, LATECOMER, 14, REFUSED, CUT_OFF),
        "declared while cut off": declared(54, 8, 30_000, "pending", 10),
        "disk lost": fault("kill, empty disk", "forwarder-a", 55, 56),
        "dark": delivery(56, 0, 0, whole=True, link="a2"),
        "mended": delivery(57, 9, 20_000, *last_rows, link="a2"),
        "back": delivery(70.1, 10, 30_000, link="a2"),
        "ledger": event(
            "ledger",
            80,
            sent=79,
            final=True,
            owner=owner(1, 1),
            version=10,
            budget={"declarations": [{"sequence": 8}]},
            rows=[[HIGH, 7, 1, 5000, "0b"], [LOW, 9, 2, 1000, "0c"]],
        ),
    }


def change(name, **fields):
    return lambda events: events[name].update(fields)


def add(extra):
    return lambda events: events.update({f"extra {len(events)}": extra})


def drop(name):
    return lambda events: events.pop(name)


def kept_room(kbps):
    """A critical viewer is refused, and 9 s later the basic one resumes under this budget. Another stays parked."""
    parks = change("low parked", rows=[row(HIGH, 5, 400, BUDGET), row(LOW, 5, 0, BUDGET), row(FORGER, 5, 0, BUDGET)])
    refused = [change(f"person {LATECOMER}", priority=1), change("latecomer asks", t=19.9)]
    return parks, *refused, change("low resumes", t=29, at=29, budget=kbps)


LOW_STAYS = drop("handoff ends"), drop("low raised")
DOCTORED = [
    (durable.numbers_mean_one_place, change("low told", place=(9, 2, 2500))),
    (durable.ledger_keeps_what_was_heard, change("ledger", version=8)),
    (durable.forwarder_matches_the_ledger, change("ledger", rows=[[HIGH, 7, 1, 5000, "0b"]])),
    (durable.forwarder_keeps_its_table, change("disk lost", what="kill")),
    (durable.bad_disks_are_mended, change("mended", t=62, at=62)),
    (durable.everyone_is_told_in_the_end, drop("low told")),
    (durable.moved_viewers_are_told, change(f"{LOW} told of 4", t=15.1)),
    (durable.declarations_are_kept, change("ledger", budget={"declarations": [{"sequence": 6}]})),
    (budget.ledger_fits, change("declared while cut off", kbps=5999)),
    (budget.deliveries_fit, change("low lowered", rows=[row(LOW, 4, 400, BUDGET, [5000])])),
    (budget.declarations_bind_the_site, change("cut", t=9.95)),
    (budget.declarations_bind_the_site, change("back", budget=600_000)),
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
    (handoff.groups_carry_their_top_priority, change("counted", groups=[(1, 5000, 4), (2, 400, 4)])),
    (never_dropped.changes_follow_requests, change("low lowered", rows=[row(LOW, 4, 0, BUDGET, channel=0)])),
    (never_dropped.changes_follow_requests, add(delivery(13.5, 4, 5400, row(LATECOMER, 4, 400)))),
    (never_dropped.admissions_are_delivered, change("low admitted", t=2.05)),
    (never_dropped.refusals_have_a_reason_and_no_effect, change("latecomer refused", reason=0)),
    (never_dropped.refusals_have_a_reason_and_no_effect, change("ledger", rows=[[LATECOMER, 7, 3, 400, "0d"]])),
    (never_dropped.retries_get_the_same_answer, change("high admitted again", outcome=REFUSED)),
    (never_dropped.a_running_agent_answers, change("latecomer refused", t=15.5)),
    (never_dropped.a_running_agent_answers, drop("latecomer refused")),
    (never_dropped.tickets_set_the_priority, add(event("welcome", 1, viewer=FORGER))),
    (never_dropped.tickets_set_the_priority, change("person 2", priority=3)),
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
    (priority.refused_only_when_nothing_makes_room, change("back", refusals=[(LATECOMER, 3, 14)])),
    (priority.nobody_is_admitted_to_the_slate, change("low joins", rows=[row(LOW, 3, 0)])),
    (
        priority.freed_room_goes_to_higher_ones_first,
        change("high raised", budget=5500, rows=[row(LOW, 7, 5000, RECOVERY)]),
    ),
    (fresh.moves_up_rest_on_a_fresh_report, change("high reports", measured=26.9)),
    (fresh.nobody_passes_its_committed_tier_unmeasured, change("mended", version=10, rows=[row(LOW, 10, 5000)])),
    (fresh.moves_down_for_the_link_rest_on_one, change("low narrows", measured=37.9)),
    (fresh.moves_down_for_the_link_rest_on_one, change("low narrows", kbps=AMPLE_KBPS)),
    (cut_off.assignments_are_kept, drop("mended")),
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
    (standby.takeovers_restore_service, change("low admitted", outcome=REFUSED)),
    (failover.two_controllers_serve_after_a_restart, change("restart", started=24.9)),
    (failover.cuts_outlast_their_leader, change("ambush", t=4.9)),
    (failover.copies_of_a_declaration_agree, change("copy of the cut", state="superseded")),
]
EVERY_CHECK = [check for promise in PROMISES for check in promise.CHECKS]


def doctored(*doctors):
    events = story()
    for doctor in doctors:
        doctor(events)
    for shown in (e for e in events.values() if e["kind"] == "delivery"):
        only = record(shown["version"], shown["budget"], *shown["rows"], refusals=shown.get("refusals", ()))
        shown.setdefault("decisions", [] if shown["whole"] else [only])
    return events.values()


def complaints(check, *doctors):
    return [case for case in check(Evidence(doctored(*doctors))) if case]


class ChecksTest(unittest.TestCase):
    def test_every_check_judges_the_true_story_and_passes_it(self):
        for check in EVERY_CHECK:
            with self.subTest(check.__name__):
                doctors = kept_room(1200) if check is recovery.room_is_kept_after_a_refusal else ()
                self.assertEqual({None}, set(check(Evidence(doctored(*doctors)))))

    def test_a_viewer_may_be_dropped_only_after_260_s_of_silence(self):
        for check in (never_dropped.silent_viewers_stay, never_dropped.changes_follow_requests):
            gone = add(delivery(400, 11, 30_000, row(HIGH, 11, 0, channel=0), link="a2"))
            self.assertFalse(complaints(check, gone, change("high sleeps", since=140, t=410)))
            self.assertTrue(complaints(check, gone, change("high sleeps", since=142, t=410)))

    def test_every_check_can_fail(self):
        only_counts = {fresh.late_reports_that_would_move_a_viewer}
        self.assertEqual(set(EVERY_CHECK) - only_counts, {check for check, *_ in DOCTORED})
        for n, (check, *doctors) in enumerate(DOCTORED):
            with self.subTest(check.__name__, n=n):
                self.assertTrue(complaints(check, *doctors))

    def test_only_the_measured_stall_is_allowed_for(self):
        slow = change("latecomer refused", t=15.5)
        self.assertFalse(complaints(never_dropped.a_running_agent_answers, slow, add(event("stall", 14.6, since=14))))
        self.assertTrue(complaints(never_dropped.a_running_agent_answers, slow, add(event("stall", 14.4, since=14))))

    def test_the_limit_on_retries_covers_only_a_viewer_unknown_to_a_new_agent(self):
        refused = [add(event("welcome", 90, viewer=HIGH, clock=2)), add(answer(92, HIGH, 11, REFUSED, AGENT_CHANGED))]
        left = add(event("request", 85, viewer=HIGH, key=15, channel=0))
        known = [add(event("request", 91, viewer=HIGH, key=16, channel=1)), add(answer(91.1, HIGH, 16, ADMITTED))]
        self.assertTrue(complaints(never_dropped.retries_get_the_same_answer, *refused))
        self.assertFalse(complaints(never_dropped.retries_get_the_same_answer, *refused, left))
        self.assertTrue(complaints(never_dropped.retries_get_the_same_answer, *refused, left, *known))
        asleep = change("high sleeps", since=-200, t=90)
        expired = add(delivery(85, 11, 30_000, row(HIGH, 11, 0, channel=0), link="a2"))
        self.assertTrue(complaints(never_dropped.retries_get_the_same_answer, *refused, asleep))
        self.assertFalse(complaints(never_dropped.retries_get_the_same_answer, *refused, asleep, expired))

    def test_a_whole_run_needs_a_fault_that_met_its_cut(self):
        whole, thin = add(event("run", 0, whole=True)), "too thin: no leaders deposed by a brief pause"
        self.assertNotIn(thin, judge(doctored(whole)).problems)
        self.assertIn(thin, judge(doctored(whole, change("leader stumbles", since=9.94))).problems)
        self.assertIn(thin, judge(doctored(whole, change("successor", node="controller-0"))).problems)

    def test_a_run_that_tested_too_little_fails(self):
        problems = judge(doctored(change("cut off", fired=False), add(event("trouble", 1, what="stuck")))).problems
        self.assertIn("did not fire: cut off of agent-a", problems)
        self.assertIn("too thin: no controller was killed", problems)
        self.assertIn("too thin: budget: deliveries fit needs 1000 cases", problems)
        self.assertIn("trouble: stuck", problems)
        self.assertFalse(judge([]).passed())
