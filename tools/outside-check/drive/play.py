"""One part of the check, from an empty folder to a record."""

from __future__ import annotations

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import network
from drive import habits, starvation
from drive.ambush import Ambushes
from drive.api import Api
from drive.audience import Audience
from drive.cluster import CONTROLLERS, Cluster, Stuck, wait_until
from drive.fallbacks import Fallbacks
from drive.faults import Faults
from drive.monitor import Monitor
from drive.operator_desk import Desk
from drive.orders import Orders
from drive.overrides import override_until
from drive.restores import Restores
from drive.takeovers import Takeovers
from drive.upgrades import BUSY_SITES, VIEWERS_PER_SITE, Upgrades
from record import Recorder, now

PARTS = ("lone", "controllers", "standbys", "fallbacks", "orders")
UPGRADES = ("upgrade", "restarts")  # these are played only if they are named
SHORT = "short"
DECK_S = 80
SHORT_AMBUSH_S = 2  # of a short run's seconds


def play(cluster: Cluster, seed: int, part: str, seconds: int) -> None:
    run = _Run(cluster, Recorder(cluster.folder, "operator"), seed)
    plays = run.lone, run.controllers, run.standbys, run.fallbacks, run.orders, run.upgrade, run.restarts
    try:
        cluster.start_on_earlier_release(part == "upgrade")
        run.begin(VIEWERS_PER_SITE if part in UPGRADES else network.VIEWERS_PER_SITE, part)
        (*plays, partial(run.short, seconds))[(*PARTS, *UPGRADES, SHORT).index(part)]()
        run.settle()
    except Stuck as stuck:
        run.recorder.add("trouble", what=str(stuck))
    finally:
        run.close()


class _Run:
    def __init__(self, cluster, recorder, seed):
        self.cluster, self.recorder, self.seed = cluster, recorder, seed
        self.calm, self.over = threading.Event(), threading.Event()
        self.api = self.audience = self.faults = None
        self.monitors, self.desks = {}, []

    def begin(self, viewers_per_site, part):
        self.cluster.create(part == "orders")
        self._spawn(starvation.watch_until, self.over, self.cluster.pids, self.recorder)
        self.api = Api(self.cluster)
        wait_until("the cluster to serve", lambda: self.api.controllers_ready() and self.api.sites_served())
        people = list(habits.people(self.seed, viewers_per_site, part == "controllers"))
        for person in people:
            person["packages"] = [network.PACKAGE] if part == "orders" and person["viewer"] % 10 == 7 else []
            self.recorder.add("person", **person)
        with ThreadPoolExecutor(12) as pool:
            list(pool.map(lambda person: wait_until("a ticket", lambda: self._fetch_ticket(person)), people))
        for half, port in self.cluster.forwarder_port.items():
            self.monitors[half] = Monitor(half, network.SITES_OF[half], port, self.cluster.keys, self.recorder, self.seed)
            self._spawn(self.monitors[half].watch_until, self.over)
            wait_until("the forwarder's tables", self.monitors[half].up_to_date)
        ports = {half: two + self.cluster.standby_ports[half] for half, two in self.cluster.agent_ports.items()}
        self.audience = Audience(people, ports, self.cluster.folder, self.seed)
        wait_until("the audience to join", lambda: self.audience.watching() > 0.85 * len(people))
        self.faults = Faults(self.cluster, self.api, self.monitors, self.audience, self.recorder, self.seed)
        self.faults.copy_disks()
        self.desks = [Desk(site, self.api, self.recorder, self.seed) for site in network.SITES]
        for desk in self.desks:
            for controller in CONTROLLERS:
                self._spawn(desk.read_until, self.over, controller)

    def side_by_side(self, *jobs):
        for thread in [self._spawn(job) for job in jobs]:
            thread.join()

    def short(self, seconds: int) -> None:
        self._break_things(seconds - SHORT_AMBUSH_S, whole_deck=False)
        self._restore_budgets()
        self._ambushes().play_briefly(now() + SHORT_AMBUSH_S)

    def lone(self) -> None:
        """The relief comes after a cut that no site heard of, which must not have lengthened its hold."""
        self.side_by_side(*(partial(self.faults.end_cuts_unheard, half, self.desks) for half in network.SITES_OF))
        self.side_by_side(*(desk.cut_and_relieve for desk in self.desks))
        self._break_things(DECK_S, whole_deck=True)

    def controllers(self) -> None:
        self._ambushes().play_all()
        with self._budgets_varying():
            self.faults.play_second_restarts()

    def standbys(self) -> None:
        """Standbys take over undisturbed, then as controllers fail, and then with two of three agents gone."""
        halves = self._start_standbys()
        with self._budgets_varying():
            for site in network.SITES:
                self._spawn(override_until, self.calm, self.desks[site], self.api, self.recorder, self.seed)
            self.side_by_side(*(partial(half.play, 0) for half in halves))
            controllers = partial(self.faults.play_controllers, now(), True)
            self.side_by_side(controllers, *(partial(half.play, 1) for half in halves))
            self._start_standbys()
            self.side_by_side(*(half.play_three for half in halves))

    def fallbacks(self) -> None:
        self.cluster.back_up()
        halves = [
            Fallbacks(half, agents, self.monitors[half], self.desks, self.faults, self.cluster, self.api, self.seed)
            for half, agents in zip(network.SITES_OF, self._start_standbys())
        ]
        self.side_by_side(*(half.play_link_cuts for half in halves))
        for half in halves:
            half.play_operator_cuts()
        Restores(halves, self.monitors, self.desks, self.faults, self.cluster, self.recorder).play()

    def orders(self) -> None:
        halves, orders = self._start_standbys(), Orders(self.api, self.desks, self.recorder, self.seed)
        orders.reserve()
        with self._budgets_varying(network.SITES[::2]):
            giving = [self._spawn(orders.plan_cuts_until, self.calm, site) for site in network.SITES]
            giving.append(self._spawn(orders.stop_viewers_until, self.calm))
            controllers = partial(self.faults.play_controllers, now(), True)
            self.side_by_side(controllers, *(partial(half.play, self.seed) for half in halves))
        for thread in giving:
            thread.join()

    def upgrade(self) -> None:
        upgrades = self._prepare_upgrades()
        with self._budgets_varying(BUSY_SITES, links=False):
            upgrades.go_forward()
            upgrades.cut_links()
            upgrades.restart_forwarders("kept")
            upgrades.leave_marks(2000)
            upgrades.cut_links()
        upgrades.go_back()
        upgrades.cut_links()

    def restarts(self) -> None:
        upgrades = self._prepare_upgrades()
        with self._budgets_varying(BUSY_SITES):
            upgrades.restart_in_turn()

    def _prepare_upgrades(self) -> Upgrades:
        Takeovers("a", self.monitors["a"], self.faults, self.cluster, self.api, self.seed).start_standby()
        upgrades = Upgrades(self.monitors, self.desks, self.faults, self.cluster, self.api, self.recorder)
        upgrades.leave_marks(0)
        return upgrades

    def _break_things(self, seconds: int, whole_deck: bool) -> None:
        terms = (now() + seconds, whole_deck)
        decks = (partial(self.faults.play_sites, half, *terms) for half in network.SITES_OF)
        with self._budgets_varying():
            self.side_by_side(partial(self.faults.play_controllers, *terms), *decks)

    def _ambushes(self) -> Ambushes:
        return Ambushes(self.faults, self.api, self.desks, self.monitors, self.recorder, self.seed)

    def _start_standbys(self) -> list[Takeovers]:
        halves = [
            Takeovers(half, monitor, self.faults, self.cluster, self.api, self.seed)
            for half, monitor in self.monitors.items()
        ]
        self.side_by_side(*(half.start_standby for half in halves))
        return halves

    def settle(self):
        self._restore_budgets()
        wait_until("every request to be settled", lambda: self.audience.calm_down() == 0)
        wait_until("every site to be served", self.api.sites_served)
        for desk in self.desks:
            wait_until("parked viewers to resume", lambda: all((desk.read_ledger() or {"kbps": [0]})["kbps"]))
            wait_until("the last ledger", lambda: desk.read_ledger(final=True))
        for _ in range(150):  # 3 s of our own running time, for the last assignments to be heard
            time.sleep(0.02)
        # Sites go on raising viewers, and one that heard of a delivery which no monitor saw would look like a broken promise.
        self.audience.close()
        left = now()
        wait_until("the last deliveries", lambda: all(each.seen_until > left for each in self.monitors.values()))

    def close(self):
        self.calm.set()
        self.over.set()
        if self.audience:
            self.audience.close()
        self.recorder.close()
        self.cluster.close()

    @contextlib.contextmanager
    def _budgets_varying(self, sites=network.SITES, links=True):
        self.calm.clear()
        declaring = [self._spawn(self.desks[site].declare_until, self.calm) for site in sites]
        for monitor in self.monitors.values():
            monitor.vary_links(links)
        yield
        self.calm.set()
        for thread in declaring:
            thread.join()

    def _restore_budgets(self):
        for name in self.cluster.stopped():
            raise Stuck(f"{name} stopped by itself: see its log")
        for monitor in self.monitors.values():
            monitor.vary_links(False)
        for desk in self.desks:
            desk.declare(None)

    def _fetch_ticket(self, person):
        priority = network.PRIORITIES[person["priority"]]
        body = {"viewer": person["viewer"], "site": str(person["site"]), "priority": priority}
        body |= {"packages": person["packages"]} if person["packages"] else {}
        person.update(self.api.call(CONTROLLERS[person["viewer"] % 3], "/v1/tickets", body) or {})
        return "ticket" in person

    def _spawn(self, job, *arguments):
        def guarded():
            try:
                job(*arguments)
            except Exception as error:  # whatever ends a thread must fail the run
                self.recorder.add("trouble", what=f"{getattr(job, 'func', job).__name__}: {error!r}")

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread
