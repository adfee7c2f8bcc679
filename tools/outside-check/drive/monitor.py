"""Watches one forwarder, by the protocol of forwarder.proto, for what is really delivered.

It also plays the link monitor of some sites.
"""

import queue
import random
import socket
import ssl
import struct
import time

import network
from drive.wire import Message, nested, number, packed
from record import now

GREETING = b"TCST\x01"
CAPACITIES_KBPS = (18_000, 70_000, 130_000, network.UPLINK_KBPS, network.UPLINK_KBPS)


class Monitor:
    def __init__(self, half, sites, port, keys, recorder, seed):
        self._links_vary = False
        self._random = random.Random(f"{seed} links {half}")
        self._capacity = {site: network.UPLINK_KBPS for site in network.METERED_SITES if site in sites}
        self._next_change, self._ordered = 0, queue.SimpleQueue()
        self.budgets, self.fallbacks = {}, {}
        self._half, self._port, self._recorder = half, port, recorder
        keys = keys / "monitor"
        self._tls = ssl.create_default_context(cafile=keys / "ca.pem")
        self._tls.check_hostname = False  # a forwarder's certificate names its role, not its host
        self._tls.load_cert_chain(keys / "cert.pem", keys / "key.pem")
        self._links = 0
        self.seen_until = 0.0  # when the forwarder sent the last frame that has been recorded
        self._version, self._highest = {}, dict.fromkeys(sites, 0)

    def up_to_date(self):
        """Whether the forwarder is in view, and no table is older than one that it had before."""
        return all(self._version.get(site, -1) >= highest for site, highest in self._highest.items())

    def vary_links(self, vary):
        self._links_vary, self._next_change = vary, 0

    def read(self, site, kbps, just_before=lambda: None):
        """Reports this capacity from the next beat on."""
        self._ordered.put((site, kbps, just_before))

    def fits_its_link(self, site: int) -> bool:
        return self._ordered.empty() and self.budgets[site] <= self._capacity.get(site, 0)

    def highest_version(self, site: int) -> int:
        return self._highest[site]

    def watch_until(self, stop):
        while not stop.is_set():
            try:
                with self._tls.wrap_socket(socket.create_connection(("127.0.0.1", self._port), 20)) as link:
                    self._links += 1
                    self._follow(link, f"{self._half}{self._links}", stop)
            except OSError:
                self._version = {}
                time.sleep(0.02)

    def _follow(self, link, name, stop):
        watches = (number(1, site) + nested(4, number(1, 1) + number(2, 1)) for site in self._highest)
        link.sendall(_frame(GREETING) + _frame(b"".join(nested(1, watch) for watch in watches)))
        link.settimeout(0.02)
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        data, greeted, spoke, least_lag, told = b"", False, 0, float("inf"), {}
        while not stop.is_set():
            if now() - spoke > 0.1 or not self._ordered.empty():
                link.sendall(_frame(b"".join(self._new_readings(name, told))))
                spoke = now()
            try:
                more = link.recv(1 << 16)
            except socket.timeout:
                continue
            if not more:
                raise ConnectionResetError
            data, heard = data + more, now()
            while len(data) >= 4 and len(data) >= (end := 4 + int.from_bytes(data[:4], "big")):
                body, data = data[4:end], data[end:]
                if greeted:
                    batch = Message(body)
                    if heard - batch[2] / 1e6 < least_lag:
                        least_lag = heard - batch[2] / 1e6
                        self._recorder.add("clock", link=name, offset=least_lag)
                    for event in batch.all(1):
                        self._note(name, Message(event))
                    self.seen_until = max(self.seen_until, batch[2] / 1e6 + least_lag)
                greeted = True

    def _new_readings(self, link, told):
        if now() > self._next_change:
            self._next_change = now() + self._random.uniform(5, 11) if self._links_vary else float("inf")
            for site in self._capacity:
                varies = self._links_vary and site in network.METERED_SITES
                self._capacity[site] = self._random.choice(CAPACITIES_KBPS) if varies else network.UPLINK_KBPS
        if not self._ordered.empty():
            site, kbps, just_before = self._ordered.get()
            self._capacity[site] = kbps
            just_before()
        for site, kbps in self._capacity.items():
            if told.get(site) != kbps:
                told[site] = kbps
                self._recorder.add("capacity", site=site, link=link, kbps=kbps)
                yield nested(1, number(1, site) + nested(5, number(1, kbps)))

    def _note(self, link, event):
        site = event[1]
        if delivery := event.child(7):
            rows = [
                (h[1], h[2], h[3], h[4], [kbps for run in h.all(5) for kbps in packed(run)], h[6], h[7])
                for h in map(Message, delivery.all(5))
            ]
            fields = {"version": delivery[2], "budget": delivery[3], "whole": bool(delivery[4]), "rows": rows}
            fields["fallback"] = self.fallbacks[site] = delivery[9]
            tiers = delivery.child(35) or Message(b"")
            fields["reserved"] = [(tier[1], tier[2]) for tier in map(Message, tiers.all(111))]
            fields["decisions"] = [_decision(Message(decision)) for decision in delivery.all(7)]
            self._recorder.add(
                "delivery", site=site, link=link, at=delivery[1] / 1e6, saving=delivery[6] / 1e6, **fields
            )
            self._version[site], self.budgets[site] = delivery[2], delivery[3]
            self._highest[site] = max(self._highest[site], delivery[2])
        elif counters := event.child(6):
            groups = [(g[1], g[2], g[4]) for g in map(Message, counters.all(4))]
            fields = {"bytes": counters[2], "load": counters[3], "groups": groups}
            self._recorder.add("counters", site=site, link=link, at=counters[1] / 1e6, **fields)


def _decision(decision: Message) -> dict:
    if snapshot := decision.child(1):
        columns = ([value for run in snapshot.all(field) for value in packed(run)] for field in (10, 11, 12, 15))
        return {"version": snapshot[2], "rows": list(zip(*columns))}
    record = Message(decision[2] or decision[4] or b"")
    changes, refusals = (map(Message, record.all(field)) for field in (3, 4))
    return {
        "version": record[2],
        "budget": decision[3],
        "fallback": not decision[2],
        "parent": record[90],
        "early": bool(record[91]),
        "changes": [(c[1], 0 if c[6] else c[2], c[3], c[5], c[7], c[8]) for c in changes],
        "refusals": [(r[1], r[3], r[2], r[7]) for r in refusals if r[4] in (network.BUDGET, network.PRIORITY)],
    }


def _frame(body):
    return struct.pack(">I", len(body)) + body
