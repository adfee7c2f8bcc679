"""The faults. Controllers and each half of the sites have a deck of their own, played side by side.

Within a deck a fault starts only when the last has been mended, which keeps to the manual's limits: one bad
controller disk at a time, and never an agent and its forwarder's disk lost together.
"""

import contextlib
import random
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager

import network
from drive.cluster import CONTROLLERS, address, wait_until
from drive.operator_desk import Desk
from record import now

AGENTS = [agent for half in network.SITES_OF for agent in network.agents_of(half)]
DISKS = ("kept", "old", "empty")
SERVING_S = 5  # after a restart beside an absent controller
STALE_S = 6.5  # long enough for any measurement on its way to expire


def both_ways(node, others):
    return [(node, other) for other in others] + [(other, node) for other in others]


class Faults:
    def __init__(self, cluster, api, monitors, audience, recorder, seed):
        self._cluster, self._api, self._monitors, self._recorder = cluster, api, monitors, recorder
        self._audience, self._seed = audience, seed

    def copy_disks(self):
        for name in CONTROLLERS + [f"forwarder-{half}" for half in network.SITES_OF]:
            with self.paused(name, "copy"):
                self._cluster.copy_disk(name)

    def play_controllers(self, until, whole_deck):
        draw = random.Random(f"{self._seed} controllers")
        kills = [lambda c, _, disk=disk: self._restart([c], disk) for disk in DISKS]
        others = [
            lambda c, _: self._hold(self.paused(c), draw.uniform(1, 4)),
            lambda c, peers: self._hold(self.blocked("isolate", c, both_ways(c, peers + AGENTS)), 3),
            lambda c, peers: self._hold(self.blocked("isolate from peers", c, both_ways(c, peers)), 3),
            lambda c, _: self._hold(self.blocked("isolate from sites", c, both_ways(c, AGENTS)), 3),
            lambda c, peers: self._hold(self.blocked("mute", c, [(c, other) for other in peers + AGENTS]), 3),
            lambda *_: self._restart(CONTROLLERS, "kept"),
        ]
        draw.shuffle(kills)
        for card in _deal(kills[0], kills[1:] + others, draw, until, whole_deck):
            victim, *peers = draw.sample(CONTROLLERS, 3)
            card(victim, peers)
            wait_until("every controller to be ready", self._api.controllers_ready)
            time.sleep(draw.uniform(2, 4))

    def play_second_restarts(self) -> None:
        """One controller is away, and another restarts with each kind of disk. The old one predates the absence."""
        draw = random.Random(f"{self._seed} second restarts")
        for disk, killed in zip(draw.sample(DISKS, 3) + ["old"], (True, True, True, False)):
            first, second = draw.sample(CONTROLLERS, 2)
            with self.paused(second, "copy"):
                self._cluster.copy_disk(second)
            with self.killed([first], "kept") if killed else self.paused(first):
                time.sleep(2.5 if killed else 7)  # docs/operations.md: absent after 1 s, or 5 s of silence
                since = now()
                self._restart([second], disk)
                started = now()
                time.sleep(SERVING_S + 1.5)
                fields = {"node": second, "since": since, "started": started, "disk": disk, "fired": True}
                self._recorder.add("fault", what="second restart", **fields)
            wait_until("every controller to be ready", self._api.controllers_ready)
            time.sleep(draw.uniform(2, 3))

    def play_sites(self, half, until, whole_deck):
        draw = random.Random(f"{self._seed} sites {half}")
        agent, forwarder = f"agent-{half}", f"forwarder-{half}"
        cuts = [
            lambda: self._cut_off(half, lambda: None),
            lambda: self._cut_off(half, lambda: self._restart([agent], "kept")),
            *(lambda disk=disk: self._cut_off(half, lambda: self._restart([forwarder], disk)) for disk in DISKS),
        ]
        others = [
            lambda: self._restart([agent], "kept"),
            lambda: self._hold(self.paused(agent), STALE_S),
            lambda: self._replace_agent(half),
            lambda: self._hold(self.paused(forwarder), STALE_S),
            lambda: self._hold(self.blocked("deafen", agent, [(c, agent) for c in CONTROLLERS]), STALE_S),
            lambda: self._hold(self.blocked("part from agent", forwarder, [(agent, forwarder)]), STALE_S),
            *(lambda disk=disk: self._restart([forwarder], disk) for disk in DISKS),
        ]
        shared = random.Random(f"{self._seed} sites")  # the same shuffle in both halves, which take turns to draw
        mine = list(network.SITES_OF).index(half)
        cuts, others = (shared.sample(deck, len(deck))[mine::2] for deck in (cuts, others))
        time.sleep(3 + 4 * mine)
        for card in _deal(cuts[0], cuts[1:] + others, draw, until, whole_deck):
            card()
            wait_until(f"{forwarder} to be refilled", self._monitors[half].up_to_date)
            time.sleep(draw.uniform(5, 8))

    def end_cuts_unheard(self, half: str, desks: Sequence[Desk]) -> None:
        """The sites' first cut comes and goes while they are cut off."""
        with self.cut_off(half):
            time.sleep(1)
            for kbps in (30_001, None):
                with ThreadPoolExecutor() as pool:
                    list(pool.map(lambda site: desks[site].declare(kbps), network.SITES_OF[half]))
                time.sleep(0.5)
        time.sleep(4)

    def cut_off(self, half: str) -> AbstractContextManager[None]:
        links = [link for agent in network.agents_of(half) for link in both_ways(agent, CONTROLLERS)]
        return self.blocked("cut off", f"agent-{half}", links)

    @contextlib.contextmanager
    def without_controllers(self) -> Iterator[None]:
        """For while all of them are down, which cuts every site off."""
        since = now()
        yield
        for half in network.SITES_OF:
            self._recorder.add("fault", what="cut off, no controller", node=f"agent-{half}", since=since, fired=True)

    @contextlib.contextmanager
    def disk_full(self, name: str, until_killed: bool = False) -> Iterator[None]:
        self._cluster.fill_disk(name, True)
        since = now()
        yield
        self._recorder.add("fault", what="full disk", node=name, since=since, fired=True)
        if until_killed:
            self._hold(self.killed([name], "kept", what="kill, full disk"), 0.2)
        else:
            self._cluster.fill_disk(name, False)

    def _cut_off(self, half, meanwhile):
        with self.cut_off(half):
            time.sleep(3)
            meanwhile()
            wait_until(f"forwarder-{half} to be refilled while cut off", self._monitors[half].up_to_date)
            time.sleep(3.5)

    def _replace_agent(self, half):
        """The first agent sleeps through the takeover, and wakes believing that the sites are its own."""
        agent, since = f"agent-{half}", now()
        fired = self._cluster.pause(agent)
        former = self._cluster.start_second_agent(half)
        port = self._cluster.agent_ports[half][0]
        wait_until("a takeover", lambda: all(self._api.agent_of(s) == address(port) for s in network.SITES_OF[half]))
        self._cluster.resume(former)
        self._recorder.add("fault", what="pause and replace", node=agent, since=since, fired=fired)
        wait_until("viewers to be redirected", lambda: self._audience.using(self._cluster.agent_ports[half][1]) == 0)
        self._audience.readdress(self._cluster.agent_ports[half][1], port)
        self._cluster.kill(former)

    def _restart(self, names, disk):
        self._hold(self.killed(names, disk), 0.5)

    @contextlib.contextmanager
    def killed(self, names, disk, node=None, what=None):
        """Each fault is recorded as one of `node`, if that is given."""
        since = now()
        fired = [self._cluster.kill(name) for name in names]
        for name in names:
            self._cluster.swap_disk(name, disk)
        yield
        self._cluster.start(names)
        for name, killed in zip(names, fired):
            self._recorder.add("fault", what=what or _kill_of(names, disk), node=node or name, since=since, fired=killed)

    @contextlib.contextmanager
    def stopped(self, names: Sequence[str], disk: str = "kept", node: str = "") -> Iterator[None]:
        """The checks allow an orderly stop as much as a kill."""
        since = now()
        self._cluster.stop(*names)
        for name in names:
            self._cluster.swap_disk(name, disk)
        yield
        self._cluster.start(names)
        for name in names:
            self._recorder.add("fault", what=_kill_of(names, disk), node=node or name, since=since, fired=True)

    @contextlib.contextmanager
    def paused(self, name, what="pause", node=None):
        since = now()
        fired = self._cluster.pause(name)
        yield
        self._cluster.resume(name)
        self._recorder.add("fault", what=what, node=node or name, since=since, fired=fired)

    @contextlib.contextmanager
    def blocked(self, what, name, directions):
        self._cluster.proxies.block(directions)
        since = now()
        yield
        until = now()
        held = self._cluster.proxies.heal(directions)
        self._recorder.add("fault", t=until, what=what, node=name, since=since, fired=held > 0)

    @staticmethod
    def _hold(fault, seconds):
        with fault:
            time.sleep(seconds)


def _kill_of(names: Sequence[str], disk: str) -> str:
    return "kill all" if len(names) > 1 else "kill" if disk == "kept" else f"kill, {disk} disk"


def _deal(first, rest, draw, until, whole_deck):
    yield first
    deck = draw.sample(rest, len(rest))
    while now() < until or (whole_deck and deck):
        if not deck:
            deck, whole_deck = draw.sample([first, *rest], len(rest) + 1), False
        yield deck.pop()
