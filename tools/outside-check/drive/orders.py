"""The operator's orders of docs/events.md, docs/shared-links.md and docs/security.md, given while nodes fail."""

from __future__ import annotations

import itertools
import random
import threading
import time
from collections.abc import Sequence

import network
from drive.api import Api
from drive.cluster import CONTROLLERS, wait_until
from drive.faults import Faults
from drive.operator_desk import Desk
from drive.takeovers import READY_S, Takeovers
from record import Recorder, now

# The link's sites need about 400,000 kbit/s for every goal, and 24,000 for the lowest tiers.
LINK_BUDGETS_KBPS = (15_000, 30_000, 70_000, 150_000, 900_000)
PLANNED_KBPS = (14_000, 25_000, 60_000)


class Orders:
    def __init__(self, api: Api, desks: Sequence[Desk], faults: Faults, recorder: Recorder, seed: int) -> None:
        self._api, self._desks, self._faults, self._recorder, self._seed = api, desks, faults, recorder, seed

    def vary_link_until(self, stop: threading.Event) -> None:
        draw, sequences = random.Random(f"{self._seed} link"), itertools.count(1)
        while not stop.wait(draw.uniform(2, 8)):
            self._declare_for_link(next(sequences), draw.choice(LINK_BUDGETS_KBPS))
        self._declare_for_link(next(sequences), LINK_BUDGETS_KBPS[-1])

    def plan_cuts_until(self, stop: threading.Event, site: int) -> None:
        draw = random.Random(f"{self._seed} plans {site}")
        for serial in itertools.count(1):
            if stop.wait(draw.uniform(0, 6)):
                return
            lead_s, lasts_s, kbps = draw.uniform(17, 21), draw.randint(4, 8), draw.choice(PLANNED_KBPS) + serial
            start, start_ms = now() + lead_s, int(1000 * (time.time() + lead_s))
            body = {"source": network.PLANNER, "sequence": 1, "starts_wall_ms": start_ms, "expires_in_s": lasts_s}
            if self._states(body | {"budgets": [{"site": site, "kbps": kbps}]}) == {"due"}:
                self._recorder.add("plan taken", site=site, kbps=kbps)
            self._recorder.add("plan", site=site, kbps=kbps, start=start, end=start + lasts_s)
            time.sleep(max(0, start + lasts_s - now()))

    def stop_viewers_until(self, stop: threading.Event) -> None:
        draw = random.Random(f"{self._seed} stops")
        while not stop.wait(draw.uniform(0.5, 2)):
            desk, sent = draw.choice(self._desks), now()
            viewer = draw.choice(wait_until("a ledger", desk.read_ledger)["viewer"])
            answer = self._insist("PUT", f"/v1/sites/{desk.site}/priorities/{viewer}", {"stopped": True})
            self._recorder.add("stop", site=desk.site, viewer=viewer, sent=sent, state=answer["state"])

    def reserve(self) -> None:
        """For the channel that fewest watch, until the run ends."""
        rule = {"reserve_kbps": network.TIERS[-1], "region": network.REGION}
        self._insist("PUT", f"/v1/channel-rules/{network.CHANNELS[-1]}", rule)
        self._recorder.add("reserve", channel=network.CHANNELS[-1])

    def broadcast(self, halves: dict[str, Takeovers]) -> None:
        """Owners and a controller fail as one begins. Sites are cut off as one ends. All restart in one that is ended early."""
        draw, faults = random.Random(f"{self._seed} broadcasts"), self._faults
        one, other = draw.sample(list(halves), 2)

        def owner(half: str) -> list[str]:
            return [wait_until("an owner", lambda: halves[half].owner(network.SITES_OF[half][0]))]

        end = self._begin(draw, 14)
        with faults.killed(owner(one), "kept", f"owner-{one}"), faults.killed([draw.choice(CONTROLLERS)], "kept"):
            time.sleep(1)
        time.sleep(max(0, end - now() - draw.uniform(0, 0.3)))
        with faults.killed(owner(other), "kept", f"owner-{other}"):
            time.sleep(3)
        self._recover()

        end = self._begin(draw, 14)
        time.sleep(6)
        with faults.cut_off(one), faults.cut_off(other):
            time.sleep(3)
            with faults.killed(owner(one), "kept", f"owner-{one}"):
                time.sleep(max(0, end - now()) + 7)
        self._recover()

        self._begin(draw, 600)
        time.sleep(6)
        with faults.killed([f"forwarder-{one}"], "empty"), faults.killed([f"forwarder-{other}"], "kept"):
            time.sleep(0.5)
        with faults.killed(CONTROLLERS, "kept"):
            time.sleep(0.5)
        self._recover()
        sent = now()
        self._insist("DELETE", "/v1/emergencies?everywhere=true", None)
        self._recorder.add("broadcast ended", sent=sent)
        time.sleep(6)

    def _begin(self, draw: random.Random, seconds: int) -> float:
        channel, sent = draw.choice(network.CHANNELS), now()
        self._insist("PUT", "/v1/emergencies", {"channel": str(channel), "everywhere": True, "expires_in_s": seconds})
        self._recorder.add("broadcast", channel=channel, sent=sent, seconds=seconds)
        return now() + seconds

    def _recover(self) -> None:
        wait_until("every controller to be ready", self._api.controllers_ready)
        time.sleep(READY_S)

    def _declare_for_link(self, sequence: int, kbps: int) -> None:
        body = {"link": network.LINK, "source": network.PLANNER, "sequence": sequence, "budgets": [{"kbps": kbps}]}
        sent = now()

        def taken() -> set[str]:
            states = self._states(body)
            return states if states <= {"in_force", "pending"} else set()

        states = wait_until("the link's budget to be taken", taken)
        self._recorder.add("link budget", kbps=kbps, sent=sent, in_force="in_force" in states)

    def _states(self, body: dict) -> set[str]:
        answer = self._api.call(random.choice(CONTROLLERS), "/v1/budgets", body)
        return {site["state"] for site in answer["sites"]} if answer else set()

    def _insist(self, method: str, path: str, body: dict | None) -> dict:
        return wait_until(f"{path} to be taken", lambda: self._api.call(random.choice(CONTROLLERS), path, body, method))
