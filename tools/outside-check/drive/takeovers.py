"""Faults of an agent that has a standby. They are recorded as the `owner`'s, so a lone agent's allowances miss them."""

from __future__ import annotations

import random
import time
from collections.abc import Callable
from contextlib import AbstractContextManager
from functools import partial

import network
from drive.api import Api
from drive.cluster import CONTROLLERS, Cluster, wait_until
from drive.faults import Faults, both_ways
from drive.monitor import Monitor

READY_S = 4.5  # docs/standby.md: a new standby is ready after about 3 s
AWAY_S = 3
PATIENCES_S = (0.1, 0.5)  # until a standby fits cuts, and until it takes over


class Takeovers:
    def __init__(self, half: str, monitor: Monitor, faults: Faults, cluster: Cluster, api: Api, seed: int) -> None:
        self._half, self._faults, self._cluster, self._api, self._seed = half, faults, cluster, api, seed
        self._monitor, self._draw = monitor, random.Random(f"{seed} takeovers {half}")
        self._node, self._forwarder = f"owner-{half}", f"forwarder-{half}"

    def start_standby(self) -> None:
        """Starts the next agent that is not running."""
        self._cluster.start([network.agents_of(self._half)[len(self._cluster.running_agents(self._half))]])
        time.sleep(READY_S)

    def play(self, round_number: int) -> None:
        """In each round the halves share the deck, and in the second they swap shares."""
        faults, node = self._faults, self._node
        lasting: list[Callable[[str], AbstractContextManager[None]]] = [
            lambda owner: faults.killed([owner], "kept", node),
            lambda owner: faults.paused(owner, "pause", node),
            lambda owner: faults.blocked("cut off", node, both_ways(owner, CONTROLLERS)),
            lambda owner: faults.blocked("deafen", node, [(c, owner) for c in CONTROLLERS]),
            lambda owner: faults.blocked("mute", node, [(owner, c) for c in CONTROLLERS]),
            lambda owner: faults.blocked("part from forwarder", node, both_ways(owner, [self._forwarder])),
        ]
        deck: list[Callable[[str], None]] = [partial(self._outlast, fault) for fault in lasting]
        deck += [partial(self._stumble, patience_s) for patience_s in PATIENCES_S]
        deck += [self._stand_in, self._kill_with_old_forwarder, self._old_forwarder]
        random.Random(f"{self._seed} takeovers").shuffle(deck)
        self._deal(deck[(list(network.SITES_OF).index(self._half) + round_number) % 2 :: 2])

    def play_three(self) -> None:
        """Of three agents, the owner fails with either standby, or its successor fails as it takes over."""
        self._deal([partial(self._fail_two, which, killed) for which in (0, 1) for killed in (True, False)])

    def _deal(self, deck: list[Callable[[str], None]]) -> None:
        for card in deck:
            card(wait_until("an owner", lambda: self.owner(network.SITES_OF[self._half][0])))
            wait_until(f"{self._forwarder} to be refilled", self._monitor.up_to_date)
            time.sleep(READY_S + self._draw.uniform(0, 1))

    def _fail_two(self, which: int, killed: bool, owner: str) -> None:
        second = [agent for agent in network.agents_of(self._half) if agent != owner][which]
        faults, node, what = self._faults, self._node, "two of three"

        def fault(agent: str) -> AbstractContextManager[None]:
            if killed:
                return faults.killed([agent], "kept", node, f"kill {what}")
            return faults.paused(agent, f"pause {what}", node)

        with fault(owner):
            time.sleep(self._draw.choice((0, self._draw.uniform(0, 0.2))))
            with fault(second):
                time.sleep(AWAY_S)
                wait_until("the third to take over", lambda: self._has_lost_all(owner) and self._has_lost_all(second))

    def owner(self, site: int) -> str | None:
        found = self._api.agent_of(site)
        return next((name for name, where in self._cluster.addresses(self._half).items() if where == found), None)

    def _outlast(self, fault: Callable[[str], AbstractContextManager[None]], owner: str) -> None:
        with fault(owner):
            time.sleep(AWAY_S)
            wait_until(f"a takeover from {owner}", lambda: self._has_lost_all(owner))

    def _has_lost_all(self, owner: str) -> bool:
        former = self._cluster.addresses(self._half)[owner]
        return all(self._api.agent_of(site) not in (None, former) for site in network.SITES_OF[self._half])

    def _stumble(self, patience_s: float, owner: str) -> None:
        """About as long as the standby's patience, so that the owner wakes just as the standby acts."""
        with self._faults.paused(owner, "brief pause", self._node):
            time.sleep(self._draw.uniform(patience_s, patience_s + 0.1))

    def _stand_in(self, owner: str) -> None:
        with self._faults.cut_off(self._half):
            time.sleep(2.5)
            with self._faults.killed([owner], "kept", self._node):
                time.sleep(AWAY_S)

    def _kill_with_old_forwarder(self, owner: str) -> None:
        self._copy_forwarder()
        with self._faults.killed([owner], "kept", self._node):
            self._restart_forwarder()
            wait_until(f"a takeover from {owner}", lambda: self._has_lost_all(owner))

    def _old_forwarder(self, _: str) -> None:
        self._copy_forwarder()
        self._restart_forwarder()

    def _copy_forwarder(self) -> None:
        """Its old disk will be only 2 s old."""
        with self._faults.paused(self._forwarder, "copy"):
            self._cluster.copy_disk(self._forwarder)
        time.sleep(2)

    def _restart_forwarder(self) -> None:
        with self._faults.killed([self._forwarder], "old"):
            time.sleep(0.2)
