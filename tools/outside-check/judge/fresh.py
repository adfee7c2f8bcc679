"""fresh: a move that only a measurement can justify has one, no more than 5 s old when the site took it."""

from __future__ import annotations

from collections.abc import Iterator

import network
from judge.commits import Commit, Placement, commits
from judge.evidence import FRESH_S, Evidence, unless

MOST_HEADROOM = 1.32  # docs/internals/link-filter.md


def moves_up_rest_on_a_fresh_report(e: Evidence) -> Iterator[str | None]:
    for state, viewer, old, new in e.moves():
        if new.kbps > max(old.kbps, network.LOWEST):
            fresh = e.reported(viewer, state.accepted if state.follows else state.before.t, state.accepted)
            fresh += e.stored_on(viewer, state)
            yield unless(
                max(fresh, default=0) >= new.kbps,
                lambda: f"{state}: viewer {viewer} rose from {old} to {new} on {fresh}",
            )


def no_record_raises_anyone_unmeasured(e: Evidence) -> Iterator[str | None]:
    """Record by record, so this also covers a raise that a later record of the same install hides."""
    for commit, move, fresh in _committed_moves(e):
        if move.old and move.new and move.new.kbps > max(move.old.kbps, network.LOWEST):
            yield unless(max(fresh, default=0) >= move.new.kbps, lambda: f"{commit}: {move} on {fresh}")


def moves_down_for_the_link_rest_on_one(e: Evidence) -> Iterator[str | None]:
    """Any other move down is `priority`'s to judge."""
    for commit, move, fresh in _committed_moves(e):
        for_link = move.reason in (network.OWN_LINK, network.LOSS)
        if for_link and move.old and move.new and move.new.kbps < move.had_kbps:
            yield unless(fresh and min(fresh) < MOST_HEADROOM * move.old.kbps, lambda: f"{commit}: {move} on {fresh}")


def _committed_moves(e: Evidence) -> Iterator[tuple[Commit, Placement, list[int]]]:
    for commit in commits(e, plain_only=False):
        for move in commit.placements:
            if move.is_move:
                yield commit, move, e.reported(move.viewer, commit.state.accepted, commit.state.accepted)


def late_reports_that_would_move_a_viewer(e: Evidence) -> Iterator[str | None]:
    """Counts the bait. A viewer that took it fails one of the checks above."""
    for report in e.all("report"):
        if report["t"] - report["measured"] > FRESH_S:
            person = e.people[report["viewer"]]
            for state in e.during(person["site"], report["t"], report["t"]):
                if held := state.table.get(report["viewer"]):
                    down = report["kbps"] < held.kbps > network.LOWEST
                    up = (
                        report["kbps"] == network.AMPLE_KBPS
                        and held.reason == network.OWN_LINK
                        and held.kbps < network.GOAL_KBPS[person["device"]]
                    )
                    if down or up:
                        yield None


CHECKS = {
    moves_up_rest_on_a_fresh_report: 50,
    no_record_raises_anyone_unmeasured: 50,
    moves_down_for_the_link_rest_on_one: 10,
    late_reports_that_would_move_a_viewer: 200,
}
