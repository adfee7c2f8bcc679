"""The operator's orders of docs/events.md and docs/security.md, given while nodes fail."""

from __future__ import annotations

import itertools
import random
import threading
import time
from collections.abc import Sequence

import network
from drive.api import Api
from drive.cluster import CONTROLLERS, wait_until
from drive.operator_desk import Desk
from record import Recorder, now

PLANNED_KBPS = (14_000, 25_000, 60_000)


class Orders:
    def __init__(self, api: Api, desks: Sequence[Desk], recorder: Recorder, seed: int) -> None:
        self._api, self._desks, self._recorder, self._seed = api, desks, recorder, seed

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

    def _states(self, body: dict) -> set[str]:
        answer = self._api.call(random.choice(CONTROLLERS), "/v1/budgets", body)
        return {site["state"] for site in answer["sites"]} if answer else set()

    def _insist(self, method: str, path: str, body: dict | None) -> dict:
        return wait_until(f"{path} to be taken", lambda: self._api.call(random.choice(CONTROLLERS), path, body, method))
