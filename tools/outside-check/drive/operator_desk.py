"""The operator of one site: declares budgets, sends stale ones again, and reads the ledger."""

import random
import time
from concurrent.futures import ThreadPoolExecutor, as_completed

import network
from drive.cluster import CONTROLLERS, wait_until
from record import now

# A site needs about 220,000 kbit/s for every goal, and 22,000 for the lowest tiers. None withdraws.
BUDGETS_KBPS = (12_000, 26_000, 50_000, 100_000, 150_000, 190_000, 400_000, None)
BETWEEN_READS_S = 0.4
COLUMNS = ("viewer", "number", "channel", "kbps", "request_key", "priority")


class Desk:
    def __init__(self, site, api, recorder, seed):
        self.site, self._api, self._recorder = site, api, recorder
        self._random = random.Random(f"{seed} desk {site}")
        self._sequence = 0
        self._lines = {controller: ThreadPoolExecutor(1) for controller in CONTROLLERS}

    def declare_until(self, stop):
        deck = []
        while not stop.is_set():
            deck = deck or self._random.sample(BUDGETS_KBPS, len(BUDGETS_KBPS))
            kbps = deck.pop()
            self.declare(kbps and kbps + self._random.randrange(1000), copies=1 + self._sequence // 2 % 2)
            if self._random.random() < 0.5:
                self.send_late(self._random.choice((5_000, 500_000)))
            stop.wait(self._random.uniform(1.5, 5) + (6 if kbps is None else 0))

    def cut_and_relieve(self) -> None:
        """The site's first cut, so that its hold is the shortest. Then room trickles in while requests are refused."""
        scale = 1.5 if self.site == network.LARGE_SITE else 1
        self.declare(int(40_000 * scale))
        time.sleep(4)
        since = now()
        self.declare(int(self._random.uniform(70_000, 230_000) * scale))
        time.sleep(22)
        self._recorder.add("relief", site=self.site, since=since)
        for kbps in range(10_000, 17_000, 500):
            self.declare(kbps)
            time.sleep(1)

    def declare(self, kbps, copies=1):
        self._sequence += 2
        wait_until("a declaration to be taken", lambda: self._send(self._sequence, kbps, copies=copies))

    def send_late(self, kbps: int) -> None:
        """Odd sequences are never sent on time."""
        self._send(self._sequence - 1, kbps, late=True)

    def load_kbps(self) -> int:
        ledger = wait_until("a ledger", self.read_ledger)
        return sum(kbps for _, kbps in set(zip(ledger["channel"], ledger["kbps"])))

    def read_until(self, stop, controller):
        """Each controller needs a reader of its own, since one that is paused keeps its reader waiting."""
        time.sleep(BETWEEN_READS_S * CONTROLLERS.index(controller))
        while not stop.is_set():
            self.read_ledger(controller=controller)
            self._read_declarations(controller)
            time.sleep(BETWEEN_READS_S * len(CONTROLLERS))

    def _read_declarations(self, controller: str) -> None:
        sent = now()
        site = self._api.call(controller, f"/v1/sites/{self.site}")
        if site and "budget" in site and not site["summary"]["stale"]:
            self._recorder.add("due", site=self.site, sent=sent, budget=site["budget"])

    def read_ledger(self, final=False, controller=None):
        sent = now()
        ledger = self._api.call(controller or random.choice(CONTROLLERS), f"/v1/sites/{self.site}/ledger")
        if ledger:
            rows = list(zip(*(ledger[column] for column in COLUMNS)))
            fields = {"version": ledger["version"], "budget": ledger.get("budget"), "rows": rows}
            fields["owner"] = ledger.get("owner")
            fields["unconfirmed"] = [int(change["viewer"]) for change in ledger.get("unconfirmed", ())]
            self._recorder.add("ledger", site=self.site, sent=sent, final=final, **fields)
        return ledger

    def _send(self, sequence, kbps, late=False, copies=1):
        """Asks that many controllers at once, and returns whether one took it. The others answer when they can."""
        figure = {"withdraw": True} if kbps is None else {"kbps": kbps}
        body = {"source": "outside", "sequence": sequence, "budgets": [{"site": self.site, **figure}]}
        call = {"sent": now(), "sequence": sequence, "kbps": kbps or network.UPLINK_KBPS, "late": late}
        asked = [
            self._lines[controller].submit(self._ask, controller, body, copies=copies, **call)
            for controller in random.sample(CONTROLLERS, copies)
        ]
        return any(answered.result() in ("in_force", "pending") for answered in as_completed(asked))

    def _ask(self, controller, body, **call):
        answer = self._api.call(controller, "/v1/budgets", body)
        outcome = answer["sites"][0] if answer else {"state": "unknown", "version": 0}
        self._recorder.add("declared", site=self.site, state=outcome["state"], version=outcome["version"], **call)
        return outcome["state"]
