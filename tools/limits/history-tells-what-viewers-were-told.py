#!/usr/bin/env python3
"""Holds the calls behind `why --at`, `events` and `report` against what players were told.

Viewers are lowered, parked, refused and resumed while a controller and the owning agent are killed. The controller that
missed most of that is then asked, with only one of the others up.
"""
import time
from collections.abc import Callable, Iterator
from typing import Any

from rig.cluster import Cluster, network
from rig.players import WebPlayer
from rig.script import main, now, until

Place = tuple[int, int]  # channel and kbit/s
STILL_S = 1.5
LOOKS_SLACK_S = 3  # the history looks at a site once a second


def place_in(fields: Any) -> Place:
    return (fields or {}).get("channel", 0), (fields or {}).get("kbps", 0)


def still_moment(c: Cluster, players: list[WebPlayer]) -> tuple[float, list[Place]]:
    """A time around which nobody was told anything, and what each then held."""
    def told() -> list[Any]:
        return [player.assignments[-1] for player in players]

    def attempt() -> Any:
        before = told()
        places = list(map(place_in, before))
        if [place_in(c.place(player.id)) for player in players] != places:
            return None
        time.sleep(STILL_S)
        at = now()
        time.sleep(STILL_S)
        return all(player.report() for player in players) and told() == before and (at, places)

    return until("the players are left alone", attempt)


def wrong_pasts(c: Cluster, players: list[WebPlayer], moments: list[tuple[float, list[Place]]]) -> Iterator[str]:
    for at, places in moments:
        for player, told in zip(players, places):
            said = place_in(ask(c, f"history/viewers/{player.id}?at_ms={int(at * 1000)}").get("place"))
            if said != told:
                yield f"why: viewer {player.id} held {told}, not {said}"


def wrong_events(events: list[Any], player: WebPlayer) -> Iterator[str]:
    """An assignment's number is the version of the record that made it."""
    own = sorted((one for one in events if one.get("viewer") == player.id and one["kind"] in ("joined", "tuned", "moved", "left")),
                 key=lambda one: one["version"])
    for told in player.assignments[1:]:
        said = place_in(next((one for one in reversed(own) if one["version"] <= told["number"]), None))
        if said != place_in(told):
            yield f"events: viewer {player.id} was told {place_in(told)}, not {said}"
    for earlier, later in zip([None, *own], own):
        if place_in(earlier) != (later.get("from_channel", 0), later.get("from_kbps", 0)):
            yield f"events: {later} does not follow {earlier}"


def ask(c: Cluster, path: str) -> Any:
    return until("the history answers", lambda: c.api(path, at="c2"))


def case() -> tuple[bool, str]:
    c = Cluster(network(), controllers=3, agents=2).up()
    players = [c.player(viewer).join(1 + viewer % 2) for viewer in range(1, 5)]
    latecomer = c.player(5)
    moments = [still_moment(c, players)]

    def after_budget(kbps: int, reached: Callable[[WebPlayer], bool]) -> tuple[float, float]:
        """Returns the times between which the players were moved."""
        asked = now()
        until("the budget is in force", lambda: c.budget(kbps) == "in_force")
        until("the players are told", lambda: all(map(reached, players)))
        told = now()
        moments.append(still_moment(c, players))
        return asked, told

    c.kill("c2")
    after_budget(6000, lambda player: 0 < player.kbps <= 3000)
    c.kill("a0")
    until("the standby has the site", lambda: c.owns_site("a1"))
    players[0].join(1)
    moments.append(still_moment(c, players))

    parking = after_budget(0, lambda player: player.kbps == 0)
    until("a join is refused", lambda: latecomer.tune(1) and latecomer.last_answer.get("reason") == "budget")
    time.sleep(2 * LOOKS_SLACK_S)
    resuming = after_budget(4000, lambda player: player.kbps > 0)
    latecomer.join(1)

    c.start("c2")
    c.await_controllers()
    c.kill("c1")
    stream = "events?with_viewers=true"
    until("the stream has the last join",
          lambda: any(one.get("viewer") == latecomer.id and one["kind"] == "joined" for one in ask(c, stream)["events"]))
    events, total = ask(c, stream)["events"], ask(c, "history/report")["total"]

    wrong = [*wrong_pasts(c, players, moments), *(one for player in [*players, latecomer] for one in wrong_events(events, player))]
    if not any(one["kind"] == "refused" and one.get("viewer") == latecomer.id and one["reason"] == "budget" for one in events):
        wrong.append("events: the refusal is missing")
    parked_s = total.get("parked_s", 0) / len(players)
    least_s, most_s = resuming[0] - parking[1], resuming[1] - parking[0]
    if not least_s - LOOKS_SLACK_S <= parked_s <= most_s + LOOKS_SLACK_S:
        wrong.append(f"report: each was parked for {least_s:.0f} to {most_s:.0f} s, not {parked_s}")
    if (total["admitted"], total["peak_viewers"]) != (6, 5):
        wrong.append(f"report: 6 requests of 5 viewers were admitted, not {total['admitted']} of {total['peak_viewers']}")
    return bool(wrong), "; ".join(wrong) or f"{len(moments)} moments, {len(events)} events and {parked_s} s parked are as the players were told"


main(case)
