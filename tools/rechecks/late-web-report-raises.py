#!/usr/bin/env python3
"""No decision uses a measurement that is over 5 s old.

Two web players send undated reports of a fast link, over HTTP and on a socket. A relay holds each up for 8 s, so neither
player may be raised. With --control the relay holds nothing up, and both must be raised.
"""
import http.client
import json
import queue
import socket
import time
from collections.abc import Callable

from rig.browser import WebSocket
from rig.cluster import Cluster, network, port
from rig.players import start_low
from rig.script import CONTROL, background, main


class Relay:
    """Delays what players send by `delay_s`, and nothing that they receive."""

    def __init__(self) -> None:
        self._server = socket.create_server(("127.0.0.1", 0))
        self.port, self.delay_s = self._server.getsockname()[1], 0
        background(self._accept)

    def _accept(self) -> None:
        while True:
            background(self._relay, self._server.accept()[0], socket.create_connection(("127.0.0.1", port("a0"))))

    def _relay(self, player: socket.socket, agent: socket.socket) -> None:
        held: queue.Queue[tuple[float, bytes]] = queue.Queue()
        background(read, player, lambda data: held.put((time.monotonic() + self.delay_s, data)))
        background(read, agent, player.sendall)
        while True:
            due, data = held.get()
            time.sleep(max(0, due - time.monotonic()))
            agent.sendall(data)


def read(source: socket.socket, take: Callable[[bytes], None]) -> None:
    while data := source.recv(4096):
        take(data)


def over_http(relay: Relay, ticket: str) -> None:
    link = http.client.HTTPConnection("127.0.0.1", relay.port, timeout=30)
    while True:
        link.request("POST", "/v1/report", json.dumps({"bandwidth_kbps": 50_000}), {"Authorization": f"Bearer {ticket}"})
        link.getresponse().read()
        time.sleep(1)


def case() -> tuple[bool, str]:
    cluster = Cluster(network()).up()
    tickets = [cluster.ticket(1), cluster.ticket(2)]
    for channel, ticket in enumerate(tickets, 1):
        start_low(cluster.address("a0"), ticket, channel)
    relay = Relay()
    link = WebSocket(relay.port)
    link.send(type="hello", ticket=tickets[1])
    time.sleep(6)
    relay.delay_s = 0 if CONTROL else 8
    background(over_http, relay, tickets[0])
    highest = [0, 0]
    for _ in range(30):
        link.send(type="report", bandwidth_kbps=50_000)
        time.sleep(1)
        highest = [max(kbps, cluster.place(viewer)["kbps"]) for viewer, kbps in enumerate(highest, 1)]
    wrong = min(highest) == 2000 if CONTROL else max(highest) > 2000
    return wrong, f"with reports held up for {relay.delay_s} s, the HTTP player reached {highest[0]} kbit/s, and the socket {highest[1]}"


main(case)
