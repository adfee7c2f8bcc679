"""Cuts that a site may answer by itself, or must not, with faults between its fallback and the commit."""

from __future__ import annotations

import contextlib
import random
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager
from functools import partial

import network
from drive.api import Api
from drive.cluster import CONTROLLERS, PATIENCE_S, Cluster, wait_until
from drive.faults import DISKS, Faults
from drive.monitor import Monitor
from drive.operator_desk import Desk
from drive.takeovers import READY_S, Takeovers
from record import now

Fault = Callable[[], AbstractContextManager[None]]
PEERS = [(one, other) for one in CONTROLLERS for other in CONTROLLERS if one != other]


class Fallbacks:
    def __init__(
        self,
        half: str,
        agents: Takeovers,
        monitor: Monitor,
        desks: Sequence[Desk],
        faults: Faults,
        cluster: Cluster,
        api: Api,
        seed: int,
    ) -> None:
        self._half, self._agents, self._monitor, self._desks = half, agents, monitor, desks
        self._faults, self._cluster, self._api = faults, cluster, api
        self._draw, self._forwarder = random.Random(f"{seed} fallbacks {half}"), f"forwarder-{half}"
        self._turn, self._seed = list(network.SITES_OF).index(half), seed
        self._owner = ""  # of the site last chosen

    def play_link_cuts(self) -> None:
        """The halves share the crashes, and each plays the rest."""
        crashes: list[Fault] = [partial(self._faults.killed, [self._forwarder], disk) for disk in DISKS]
        crashes += [self._owner_killed, self._agents_killed, self._owner_and_forwarder_killed]
        random.Random(f"{self._seed} fallbacks").shuffle(crashes)
        deck: list[Callable[[], None]] = [partial(self._strand, crash) for crash in crashes[self._turn :: 2]]
        deck += [partial(self._leave_to_standby, killed) for killed in (True, False, False)]
        deck += [self._cut_twice, self._wake_cut_off, partial(self._fill_disk, bool(self._turn))]
        for card in self._draw.sample(deck, len(deck)):
            card()
            self._recover(READY_S)

    def play_operator_cuts(self) -> None:
        """No controller can commit the cut, or its leader is paused. In one half the site then loses its owner."""
        for leaderless in (True, False):
            site, kbps = self.choose()
            leader = wait_until("a leader", lambda: self._api.leader_of(site))
            self._desks[site].declare(kbps * 5 // 3)  # for the late one to be older than
            parted = self._faults.blocked("isolate all from peers", leader, PEERS)
            with ThreadPoolExecutor() as pool, parted if leaderless else self._faults.paused(leader):
                pool.submit(self._desks[site].send_late, 5_000)
                time.sleep(0.03)
                pool.submit(self._desks[site].declare, kbps, 3)
                self._await_fallback(site, kbps)
                with self._owner_killed() if leaderless and self._turn else contextlib.nullcontext():
                    time.sleep(1)
            self._recover(READY_S if leaderless else 2)

    def choose(self) -> tuple[int, int]:
        """The site with most to lose, and a figure that will move some of its viewers."""
        load, site = max((self._desks[site].load_kbps(), site) for site in network.SITES_OF[self._half])
        self._owner = wait_until("an owner", lambda: self._agents.owner(site))
        return site, int(load * self._draw.uniform(0.6, 0.85))

    @contextlib.contextmanager
    def cut_with(self, fault: Fault, site: int, kbps: int) -> Iterator[None]:
        """The link is cut just after the fault begins."""
        with fault():
            self._cut(site, kbps)
            self._await_fallback(site, kbps)
            yield

    def _strand(self, crash: Fault) -> None:
        """The site is cut off as it falls back. The second cut comes too late for another fallback."""
        site, kbps = self.choose()
        with self._faults.paused(self._forwarder, "copy"):
            self._cluster.copy_disk(self._forwarder)
        time.sleep(1.5)
        with self.cut_with(partial(self._faults.cut_off, self._half), site, kbps):
            late = threading.Timer(self._draw.uniform(0.55, 0.9), self._cut, (site, kbps * 9 // 10))
            late.start()
            with crash():
                time.sleep(0.3)
            late.join()
            wait_until(f"{self._forwarder} to be refilled while cut off", self._monitor.up_to_date)
            time.sleep(3)

    def _leave_to_standby(self, killed: bool) -> None:
        site, kbps = self.choose()
        paused: Fault = partial(self._faults.paused, self._owner, "pause", f"owner-{self._half}")
        with self.cut_with(self._owner_killed if killed else paused, site, kbps):
            time.sleep(2)

    def _cut_twice(self) -> None:
        """The controllers cannot hear the site, so the first fallback stands. The link then returns."""
        site, kbps = self.choose()
        links = [(agent, c) for agent in network.agents_of(self._half) for c in CONTROLLERS]
        with self.cut_with(partial(self._faults.blocked, "mute", f"agent-{self._half}", links), site, kbps):
            self._cut(site, kbps * 4 // 5)
            time.sleep(0.3)
            self._cut(site, network.UPLINK_KBPS)
            time.sleep(0.2)

    def _wake_cut_off(self) -> None:
        """The controllers' last words wait in the sockets of paused agents, and are 2 s old when they are read."""
        site, kbps = self.choose()
        with contextlib.ExitStack() as cut_off:
            with contextlib.ExitStack() as pauses:
                for agent in self._cluster.running_agents(self._half):
                    pauses.enter_context(self._faults.paused(agent, "pause", f"agent-{self._half}"))
                time.sleep(0.15)
                cut_off.enter_context(self._faults.cut_off(self._half))
                time.sleep(1)
                self._cut(site, kbps)
                time.sleep(1)
            time.sleep(3)

    def _fill_disk(self, until_killed: bool) -> None:
        site, kbps = self.choose()
        self._desks[site].declare(kbps)
        with self._faults.disk_full(self._forwarder, until_killed):
            time.sleep(0.2)
            self._cut(site, kbps * 9 // 10)
            wait_until("a cut on a full disk", lambda: self._monitor.budgets[site] < kbps)
            for share in (0.85, 0.8, 0.75):
                self._desks[site].declare(int(kbps * share))
        time.sleep(3)

    def _owner_killed(self) -> AbstractContextManager[None]:
        return self._faults.killed([self._owner], "kept", f"owner-{self._half}")

    def _agents_killed(self) -> AbstractContextManager[None]:
        return self._faults.killed(self._cluster.running_agents(self._half), "kept", f"agent-{self._half}", "kill")

    @contextlib.contextmanager
    def _owner_and_forwarder_killed(self) -> Iterator[None]:
        with self._owner_killed(), self._faults.killed([self._forwarder], "kept"):
            yield

    def _cut(self, site: int, kbps: int) -> None:
        sent = threading.Event()
        self._monitor.read(site, kbps, sent.set)
        sent.wait(PATIENCE_S)

    def _await_fallback(self, site: int, kbps: int) -> None:
        """A site need not fall back. The verdict counts those that did."""
        deadline = now() + 0.5
        while self._monitor.budgets[site] > kbps and now() < deadline:
            time.sleep(0.001)

    def _recover(self, rest_s: float) -> None:
        wait_until(f"{self._forwarder} to be refilled", self._monitor.up_to_date)
        wait_until("fallbacks to be taken in", lambda: not any(self._monitor.fallbacks.values()))
        wait_until("every controller to be ready", self._api.controllers_ready)
        time.sleep(rest_s)
