"""The subscriber system of one site, which overrides, revokes and clears viewers' priorities."""

from __future__ import annotations

import random
import threading

import network
from drive.api import Api
from drive.cluster import CONTROLLERS, wait_until
from drive.operator_desk import Desk
from record import Recorder, now

BODIES: dict[int, dict | None] = {priority: {"priority": name} for priority, name in network.PRIORITIES.items()}
CLEARED, REVOKED = 0, 5
BODIES |= {CLEARED: None, REVOKED: {"revoked": True}}
VIEWERS = 8


def override_until(stop: threading.Event, desk: Desk, api: Api, recorder: Recorder, seed: int) -> None:
    draw = random.Random(f"{seed} overrides {desk.site}")
    viewers = draw.sample(wait_until("a ledger", desk.read_ledger)["viewer"], VIEWERS)
    while not stop.wait(draw.uniform(1, 3)):
        _override(desk.site, draw.choice(viewers), draw.choice(list(BODIES)), api, recorder)


def override_some(desk: Desk, api: Api, recorder: Recorder, seed: int) -> None:
    """One viewer gets each priority."""
    viewers = wait_until("a ledger", desk.read_ledger)["viewer"]
    for viewer, priority in zip(random.Random(seed).sample(viewers, len(network.PRIORITIES)), network.PRIORITIES):
        _override(desk.site, viewer, priority, api, recorder)


def _override(site: int, viewer: int, choice: int, api: Api, recorder: Recorder) -> None:
    body = BODIES[choice]
    path, method, sent = f"/v1/sites/{site}/priorities/{viewer}", "PUT" if body else "DELETE", now()
    answer = wait_until("an override to be taken", lambda: api.call(random.choice(CONTROLLERS), path, body, method))
    priority = min(choice, max(network.PRIORITIES))
    recorder.add("override", site=site, viewer=viewer, sent=sent, priority=priority, state=answer["state"])
