"""The steps of the changelog: from 0.6.0 or 0.7.0 to this release and back, and from this release to a later one."""

from __future__ import annotations

import contextlib
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

import network
from drive import overrides
from drive.api import Api
from drive.cluster import CONTROLLERS, Cluster, span, wait_until
from drive.faults import Faults
from drive.monitor import Monitor
from drive.operator_desk import Desk
from record import Recorder, now

# Half a has a standby, and half b a lone agent. Each of these pairs has a site of either half.
SHORT_SITES, CUT_SITES, LATE_CUT_SITES, BUSY_SITES = zip(*network.SITES_OF.values())
OWNER, STANDBY, LONE = "agent-a", "agent-a2", "agent-b"
VIEWERS_PER_SITE = 100  # few enough for four cores
SHORT_KBPS = 50_001, 12_001  # the second parks viewers


class Upgrades:
    def __init__(
        self,
        monitors: dict[str, Monitor],
        desks: Sequence[Desk],
        faults: Faults,
        cluster: Cluster,
        api: Api,
        recorder: Recorder,
    ) -> None:
        self._monitors, self._desks, self._faults = monitors, desks, faults
        self._cluster, self._api, self._recorder = cluster, api, recorder

    def leave_marks(self, more_kbps: int) -> None:
        """A shortage and overrides, which the checks expect to last until they are replaced."""
        for site, kbps in zip(SHORT_SITES, SHORT_KBPS):
            self._desks[site].declare(kbps + more_kbps)
            overrides.override_some(self._desks[site], self._api, self._recorder, more_kbps)

    def go_forward(self) -> None:
        """The lone agent is left with a fallback and a declaration that the earlier release never gets to settle."""
        self._recorder.add("upgrade")
        self._cluster.back_up()
        self._cluster.start_on_earlier_release(False)
        self._cluster.stop(STANDBY)
        self._cluster.start([STANDBY])
        self._cut(CUT_SITES[0], 0.9)
        self._await_fit(CUT_SITES[0])
        loads = {site: self._desks[site].load_kbps() for site in (*CUT_SITES, *LATE_CUT_SITES)}
        with contextlib.ExitStack() as lone_is_unheard:
            lone_is_unheard.enter_context(self._faults.cut_off("b"))
            self._monitors["b"].read(CUT_SITES[1], loads[CUT_SITES[1]] * 2 // 3)
            self._await_fit(CUT_SITES[1])
            self._desks[SHORT_SITES[1]].declare(SHORT_KBPS[1] - 1000)
            with self._faults.stopped(CONTROLLERS), self._faults.cut_off("a"):
                time.sleep(1)
                for site in LATE_CUT_SITES:
                    self._monitor(site).read(site, loads[site] * 2 // 3)
            self._await_fit(LATE_CUT_SITES[0])
            with self._faults.stopped([LONE]):
                lone_is_unheard.close()
        self._await_fit(LATE_CUT_SITES[1])
        self._restart_agent(OWNER)

    def restart_forwarders(self, disk: str) -> None:
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda half: self._restart_forwarder(half, disk), network.SITES_OF))

    def go_back(self) -> None:
        """The backup predates all that this release has decided, which the sites must therefore hand back."""
        self._cluster.start_on_earlier_release(True)
        self.restart_forwarders("empty")
        self._restart_agent(OWNER)
        since = now()
        with self._faults.stopped([LONE]):
            with self._faults.stopped(CONTROLLERS, "empty"), self._faults.without_controllers():
                with ThreadPoolExecutor() as pool:
                    list(pool.map(self._cluster.restore, CONTROLLERS))
        wait_until("the sites to report", self._api.sites_served)
        self._recorder.add("restore", since=since)
        self._restart_agent(STANDBY)

    def restart_in_turn(self) -> None:
        for number, controller in enumerate(CONTROLLERS):
            self._cluster.await_safe_to_restart("controller", str(number))
            with self._faults.stopped([controller]):
                pass
        for agent in (STANDBY, OWNER):
            self._cluster.await_safe_to_restart("agent", span(network.SITES_OF["a"]))
            self._restart_agent(agent)
        self._cluster.await_safe_to_restart("forwarder", span(network.SITES_OF["a"]))
        self._restart_forwarder("a", "kept")

    def cut_links(self) -> None:
        for site in CUT_SITES:
            self._cut(site, 0.8)
        for site in CUT_SITES:
            self._await_fit(site)

    def _restart_agent(self, agent: str) -> None:
        with self._faults.stopped([agent], node="owner-a"):
            pass

    def _restart_forwarder(self, half: str, disk: str) -> None:
        with self._faults.stopped([f"forwarder-{half}"], disk):
            pass
        wait_until("the forwarder's tables", self._monitors[half].up_to_date)

    def _cut(self, site: int, share: float) -> None:
        self._monitor(site).read(site, int(self._desks[site].load_kbps() * share))

    def _await_fit(self, site: int) -> None:
        wait_until(f"site {site} to fit its link", lambda: self._monitor(site).fits_its_link(site))

    def _monitor(self, site: int) -> Monitor:
        return self._monitors[network.half_of(site)]
