"""Every controller's disk is lost, and the cluster is restored from a backup that predates all declarations."""

from __future__ import annotations

import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import network
from drive.cluster import CONTROLLERS, Cluster, wait_until
from drive.fallbacks import Fallbacks
from drive.faults import Faults
from drive.monitor import Monitor
from drive.operator_desk import Desk
from drive.takeovers import READY_S
from record import Recorder, now


class Restores:
    def __init__(
        self,
        halves: Sequence[Fallbacks],
        monitors: dict[str, Monitor],
        desks: Sequence[Desk],
        faults: Faults,
        cluster: Cluster,
        recorder: Recorder,
    ) -> None:
        self._halves, self._monitors, self._desks = halves, monitors, desks
        self._faults, self._cluster, self._recorder = faults, cluster, recorder

    def play(self) -> None:
        """One half has a fallback standing. The other's forwarder is down, and the second time its agents restart."""
        for restarts, (falling, dark) in enumerate(zip(self._halves, reversed(self._halves))):
            (site, kbps), (dark_site, dark_kbps), since = falling.choose(), dark.choose(), now()
            half = network.half_of(dark_site)
            with self._faults.killed([f"forwarder-{half}"], "kept"):
                agents = self._cluster.running_agents(half) if restarts else []
                with falling.cut_with(partial(self._faults.cut_off, network.half_of(site)), site, kbps):
                    with self._faults.killed(CONTROLLERS, "empty"), self._faults.without_controllers():
                        with self._faults.killed(agents, "kept", f"agent-{half}", "kill"), ThreadPoolExecutor() as pool:
                            list(pool.map(self._cluster.restore, CONTROLLERS))
                self._desks[dark_site].declare(dark_kbps)
                time.sleep(3)
            for desk in self._desks:
                wait_until(f"site {desk.site} to be adopted", lambda: self._adopted(desk))
            self._recorder.add("restore", since=since)
            time.sleep(READY_S + 3)

    def _adopted(self, desk: Desk) -> bool:
        monitor = self._monitors[network.half_of(desk.site)]
        delivered, ledger = monitor.highest_version(desk.site), desk.read_ledger()
        return bool(ledger and ledger["version"] >= delivered and monitor.up_to_date())
