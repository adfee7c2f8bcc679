"""Faults of a site's leader, timed against a cut that moves its viewers. Nothing else fails meanwhile."""

import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import network
from drive.cluster import CONTROLLERS, PATIENCE_S, wait_until
from drive.faults import AGENTS, DISKS, both_ways
from record import now

EARLIEST_S, LATEST_S = -0.010, 0.030  # the fault, after the cut is sent; early ones are drawn more often
BRIEF_S = (0.010, 0.060)
WORTH_CUTTING_KBPS = 60_000
ALL_LOWEST_KBPS = len(network.CHANNELS) * network.LOWEST


class Ambushes:
    def __init__(self, faults, api, desks, monitors, recorder, seed):
        self._faults, self._api, self._desks, self._monitors, self._recorder = faults, api, desks, monitors, recorder
        self._draw = random.Random(f"{seed} ambushes")

    def play_briefly(self, until):
        while now() < until:
            self._spring(self._stumble)

    def play_all(self):
        """A restarted controller warms up for over 10 s, so each kill is followed by faults of the other two."""
        lasting = [self._pause, self._isolate, self._mute]
        for disk, fault in zip(self._draw.sample(DISKS, 3), self._draw.sample(lasting, 3)):
            for each in [self._stumble] * 10 + [fault]:
                self._spring(each)
            killed = self._spring(lambda leader, fits, disk=disk: self._kill(leader, fits, disk))
            for each in self._draw.sample([*lasting, self._stumble, self._stumble], 5):
                self._spring(each, spared=killed)
        self._spring(lambda leader, fits: self._kill(leader, fits, "kept"), spared=killed)

    def _spring(self, fault, spared=None):
        """Returns the victim."""
        site, kbps, leader = wait_until("a site worth cutting", lambda: self._choose(spared))
        monitor = self._monitors[network.half_of(site)]
        by_link = site in network.METERED_SITES and self._draw.random() < 0.7
        after_s, due = self._draw.triangular(EARLIEST_S, LATEST_S, EARLIEST_S), threading.Event()

        def fits():
            wait_until(f"site {site} to be cut to {kbps}", lambda: monitor.budgets[site] <= kbps)

        def strike():
            due.wait(PATIENCE_S)
            time.sleep(after_s - EARLIEST_S)
            fault(leader, fits)

        def lead_in():
            due.set()
            time.sleep(-EARLIEST_S)
            self._recorder.add("ambush", site=site, kbps=kbps, node=leader, by_link=by_link, warming=bool(spared))

        with ThreadPoolExecutor(1) as pool:
            struck = pool.submit(strike)
            if by_link:
                monitor.read(site, kbps, lead_in)
            else:
                lead_in()
                self._desks[site].declare(kbps, copies=2)
            struck.result()
        fits()
        self._recorder.add("successor", site=site, node=wait_until("a leader", lambda: self._api.leader_of(site)))
        if kbps < WORTH_CUTTING_KBPS:
            monitor.read(site, network.UPLINK_KBPS)
            self._desks[site].declare(None)
        wait_until("every controller to be ready", self._api.controllers_ready)
        time.sleep(self._draw.uniform(0.3, 0.9))  # or false alarms would soon earn the leader more patience
        return leader

    def _choose(self, spared):
        """The large site whenever one cut would move nearly all of it, and otherwise any with tiers to lose."""
        sites = [site for site in network.SITES if site != network.LARGE_SITE]
        for site in itertools.chain([network.LARGE_SITE], self._draw.sample(sites, len(sites))):
            ledger, leader = self._desks[site].read_ledger(), self._api.leader_of(site)
            if not ledger or leader in (None, spared):
                continue
            load = sum(kbps for _, kbps in set(zip(ledger["channel"], ledger["kbps"])))
            if site == network.LARGE_SITE:
                if sum(kbps > network.LOWEST for kbps in ledger["kbps"]) > network.LARGE_MOVE + 50:
                    return site, ALL_LOWEST_KBPS, leader
            elif load >= 0.8 * WORTH_CUTTING_KBPS:
                return site, int(load * self._draw.uniform(0.75, 0.9)), leader
        return None

    def _stumble(self, leader, _):
        with self._faults.paused(leader, "brief pause"):
            time.sleep(self._draw.uniform(*BRIEF_S))

    def _pause(self, leader, fits):
        with self._faults.paused(leader):
            fits()

    def _isolate(self, leader, fits):
        self._block("isolate", leader, both_ways(leader, _others(leader)), fits)

    def _mute(self, leader, fits):
        self._block("mute", leader, [(leader, other) for other in _others(leader)], fits)

    def _block(self, what, leader, directions, fits):
        with self._faults.blocked(what, leader, directions):
            time.sleep(0.3)
            fits()

    def _kill(self, leader, fits, disk):
        with self._faults.killed([leader], disk):
            fits()


def _others(controller):
    return [other for other in CONTROLLERS if other != controller] + AGENTS
