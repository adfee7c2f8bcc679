#!/usr/bin/env python3
"""No decision uses a measurement that is over 5 s old.

Two web players send undated reports of a fast link, over HTTP and on a socket. A relay holds each up for 8 s, so neither
player may be raised. With --control the relay holds nothing up, and both must be raised.
"""
import http.client
import json
import queue
import socket
import sys
import threading
import time

sys.dont_write_bytecode = True
from rig import call, main, need


class Relay:
    """Delays what players send by `delay_s`, and nothing that they receive."""

    def __init__(self, agent):
        host, port = agent.rsplit(":", 1)
        self.agent, self.delay_s = (host, int(port)), 0
        self.server = socket.create_server(("127.0.0.1", 0))
        self.port = self.server.getsockname()[1]
        background(self.accept)

    def accept(self):
        while True:
            player, agent, held = self.server.accept()[0], socket.create_connection(self.agent), queue.Queue()
            background(self.read, player, lambda data, held=held: held.put((time.monotonic() + self.delay_s, data)))
            background(self.read, agent, player.sendall)
            background(self.release, held, agent)

    @staticmethod
    def read(source, take):
        while data := source.recv(4096):
            take(data)

    @staticmethod
    def release(held, agent):
        while True:
            due, data = held.get()
            time.sleep(max(0, due - time.monotonic()))
            agent.sendall(data)


def background(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def over_http(relay, ticket):
    link = http.client.HTTPConnection("127.0.0.1", relay.port, timeout=30)
    while True:
        link.request("POST", "/v1/report", json.dumps({"bandwidth_kbps": 50_000}), {"Authorization": f"Bearer {ticket}"})
        link.getresponse().read()
        time.sleep(1)


def open_socket(relay, ticket):
    """Returns a function that sends a message. It answers pings, as browsers do."""
    link = socket.create_connection(("127.0.0.1", relay.port))
    link.sendall(b"GET /v1/socket HTTP/1.1\r\nHost: a\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                 b"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n")
    file = link.makefile("rb")
    while file.readline().strip():
        pass

    def frame(kind, data):
        link.sendall(bytes([128 | kind, 128 | len(data)]) + bytes(4) + data)

    def listen():
        while True:
            kind, size = file.read(2)
            data = file.read(int.from_bytes(file.read(2), "big") if size == 126 else size)
            if kind & 15 == 9:
                frame(10, data)
    background(listen)
    frame(1, json.dumps({"type": "hello", "ticket": ticket}).encode())
    return lambda message: frame(1, json.dumps(message).encode())


def check(cluster, control):
    cluster.start()
    agent, tickets = cluster.agents["a"], cluster.tickets([1, 2])
    for viewer, ticket in enumerate(tickets, 1):
        answer = call(agent, "tune", ticket, {"channel": viewer, "device": "tv", "bandwidth_kbps": 2500})[1]
        need(answer["assignment"]["kbps"] == 2000, f"a player did not start on the lowest tier: {answer}")
    relay = Relay(agent)
    send = open_socket(relay, tickets[1])
    time.sleep(6)
    relay.delay_s = 0 if control else 8
    background(over_http, relay, tickets[0])
    highest = [0, 0]
    for _ in range(30):
        send({"type": "report", "bandwidth_kbps": 50_000})
        time.sleep(1)
        highest = [max(kbps, cluster.place(viewer)["kbps"]) for viewer, kbps in enumerate(highest, 1)]
    wrong = min(highest) == 2000 if control else max(highest) > 2000
    return wrong, f"with reports held up for {relay.delay_s} s, the HTTP player reached {highest[0]} kbit/s, and the socket {highest[1]}"


main(check)
