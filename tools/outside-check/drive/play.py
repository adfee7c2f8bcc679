"""One run, from an empty folder to a record."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import network
from drive import habits
from drive.ambush import Ambushes
from drive.api import Api
from drive.audience import Audience
from drive.cluster import CONTROLLERS, Cluster, Stuck, wait_until
from drive.faults import Faults
from drive.monitor import Monitor
from drive.operator_desk import Desk
from drive.takeovers import Takeovers
from record import Recorder, now

WHOLE_DECK_S = 80
SHORT_AMBUSH_S = 2  # of a shorter run's seconds


def play(distribution, folder, seed, seconds, first_port):
    run = _Run(Cluster(distribution, folder, first_port), Recorder(folder, "operator"), seed, seconds >= WHOLE_DECK_S)
    try:
        run.begin()
        if run.whole:
            run.side_by_side(*(desk.cut_and_relieve for desk in run.desks))
        run.break_things(seconds if run.whole else seconds - SHORT_AMBUSH_S)
        run.ambush()
        if run.whole:
            run.fail_over()
        run.settle()
    except Stuck as stuck:
        run.recorder.add("trouble", what=str(stuck))
    finally:
        run.close()


class _Run:
    def __init__(self, cluster, recorder, seed, whole):
        self.cluster, self.recorder, self.seed, self.whole = cluster, recorder, seed, whole
        self.calm, self.over = threading.Event(), threading.Event()
        self.api = self.audience = self.faults = None
        self.monitors, self.desks = {}, []

    def begin(self):
        self.recorder.add("run", whole=self.whole)
        self.cluster.create()
        self.api = Api(self.cluster)
        wait_until("the cluster to serve", lambda: self.api.controllers_ready() and self.api.sites_served())
        people = list(habits.people(self.seed, self.whole))
        for person in people:
            self.recorder.add("person", **person)
        with ThreadPoolExecutor(12) as pool:
            list(pool.map(lambda person: wait_until("a ticket", lambda: self._fetch_ticket(person)), people))
        for half in network.SITES_OF:
            self.monitors[half] = Monitor(half, self.cluster, self.recorder, self.seed)
            self._spawn(self.monitors[half].watch_until, self.over)
            wait_until("the forwarder's tables", self.monitors[half].up_to_date)
        ports = {half: [*two, self.cluster.standby_port[half]] for half, two in self.cluster.agent_ports.items()}
        self.audience = Audience(people, ports, self.cluster.folder, self.seed)
        wait_until("the audience to join", lambda: self.audience.watching() > 0.85 * len(people))
        self.faults = Faults(self.cluster, self.api, self.monitors, self.audience, self.recorder, self.seed)
        self.faults.copy_disks()
        self.desks = [Desk(site, self.api, self.recorder, self.seed) for site in network.SITES]
        for desk in self.desks:
            self._spawn(desk.read_until, self.over)

    def side_by_side(self, *jobs):
        for thread in [self._spawn(job) for job in jobs]:
            thread.join()

    def break_things(self, seconds):
        terms = (now() + seconds, self.whole)
        decks = (partial(self.faults.play_sites, half, *terms) for half in network.SITES_OF)
        with self._budgets_varying():
            self.side_by_side(partial(self.faults.play_controllers, *terms), *decks)

    def fail_over(self):
        """Two controllers fail together. Then standbys take over: first undisturbed, and then as controllers fail."""
        halves = [Takeovers(*half, self.faults, self.cluster, self.api, self.seed) for half in self.monitors.items()]
        with self._budgets_varying():
            self.faults.play_second_restarts()
            self.side_by_side(*(half.start_standby for half in halves))
            self.side_by_side(*(partial(half.play, 0) for half in halves))
            controllers = partial(self.faults.play_controllers, now(), True)
            self.side_by_side(controllers, *(partial(half.play, 1) for half in halves))

    def ambush(self):
        self._restore_budgets()
        ambushes = Ambushes(self.faults, self.api, self.desks, self.monitors, self.recorder, self.seed)
        if self.whole:
            ambushes.play_all()
        else:
            ambushes.play_briefly(now() + SHORT_AMBUSH_S)

    def settle(self):
        self._restore_budgets()
        wait_until("every request to be settled", lambda: self.audience.calm_down() == 0)
        wait_until("every site to be served", self.api.sites_served)
        for desk in self.desks:
            wait_until("parked viewers to resume", lambda: all((desk.read_ledger() or {"kbps": [0]})["kbps"]))
            wait_until("the last ledger", lambda: desk.read_ledger(final=True))
        for _ in range(150):  # 3 s of our own running time, for the last assignments to be heard
            time.sleep(0.02)

    def close(self):
        self.calm.set()
        self.over.set()
        if self.audience:
            self.audience.close()
        self.recorder.close()
        self.cluster.close()

    @contextlib.contextmanager
    def _budgets_varying(self):
        self.calm.clear()
        declaring = [self._spawn(desk.declare_until, self.calm) for desk in self.desks]
        for monitor in self.monitors.values():
            monitor.vary_links(True)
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
