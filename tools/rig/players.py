"""Viewers of site 0, over HTTP and over UDP. They report an ample link once a second."""
import asyncio
import http.client
import json
import random
import socket
import ssl
import time
from contextlib import closing, suppress
from typing import Any, Optional

from drive.viewer import Viewer
from rig.script import background, need, until

AMPLE_KBPS = 100_000
MOVED = 307


def exchange(address: str, path: str, bearer: str = "", body: object = None, method: str = "",
             tls: Optional[ssl.SSLContext] = None, repeats: int = 3) -> tuple[int, Any]:
    """One call on a connection of its own. Returns the status and the JSON, if there is any. One that is sent back is made again."""
    link = http.client.HTTPSConnection(address, context=tls, timeout=30) if tls else http.client.HTTPConnection(address, timeout=30)
    with closing(link):
        link.request(method or ("GET" if body is None else "POST"), path, None if body is None else json.dumps(body),
                     {"Authorization": f"Bearer {bearer}"} if bearer else {})
        answer = link.getresponse()
        text = answer.read()
    if repeats and answer.status == MOVED and answer.getheader("Location") == path:
        return exchange(address, path, bearer, body, method, tls, repeats - 1)
    return answer.status, json.loads(text) if text.startswith(b"{") else {}


def call(agent: str, path: str, ticket: str = "", body: object = None) -> tuple[int, Any]:
    return exchange(agent, f"/v1/{path}", ticket, body)


def start_low(agent: str, ticket: str, channel: int, under: str = "") -> None:
    """Joins on a link that carries only the lowest tier of the usual ladder, and reports nothing more."""
    answer = exchange(agent, f"{under}/v1/tune", ticket, {"channel": channel, "device": "tv", "bandwidth_kbps": 2500})[1]
    need(answer["assignment"]["kbps"] == 2000, f"a player did not start on the lowest tier: {answer}")


class WebPlayer:
    def __init__(self, viewer: int, ticket: str, agents: list[str]) -> None:
        self.id, self.ticket, self.agents = viewer, ticket, agents
        self.device, self.link_kbps = "tv", AMPLE_KBPS
        self.assignments: list[dict[str, Any]] = [{"number": 0}]
        self.last_answer: dict[str, Any] = {}
        background(self._keep_reporting)
        background(self._follow)

    @property
    def kbps(self) -> int:
        return int(self.assignments[-1].get("kbps") or 0)

    def report(self) -> bool:
        """Returns whether an agent took it."""
        self.last_answer = self._call("report", {"bandwidth_kbps": self.link_kbps})
        return self.last_answer.get("status") == 200

    def tune(self, channel: int) -> Optional[str]:
        """Returns the outcome."""
        request = {"channel": channel, "device": self.device, "bandwidth_kbps": self.link_kbps}
        for _ in range(10):
            answer = self.last_answer = self._call("tune", request)
            if answer.get("outcome") != "pending":
                break
            request["id"] = answer["id"]
        return answer.get("outcome")

    def join(self, channel: int) -> "WebPlayer":
        until(f"viewer {self.id} is admitted", lambda: self.tune(channel) == "admitted", 15)
        return self

    def _call(self, path: str, body: object = None) -> dict[str, Any]:
        for agent in list(self.agents):
            with suppress(OSError, http.client.HTTPException):
                status, answer = call(agent, path, self.ticket, body)
                if (answer.get("assignment") or {}).get("number", 0) > self.assignments[-1]["number"]:
                    self.assignments.append(answer["assignment"])
                if status != MOVED:
                    return {**answer, "status": status}
        return {"error": "no agent answers"}

    def _keep_reporting(self) -> None:
        while True:
            time.sleep(1)
            self._call("report", {"bandwidth_kbps": self.link_kbps})

    def _follow(self) -> None:
        while True:
            self._call(f"assignment?after={self.assignments[-1]['number']}")
            time.sleep(0.05)


class UdpPlayer:
    """It joins a channel as it is made, and reports unless it is `silent`."""

    def __init__(self, viewer: int, ticket: str, agent_port: int, channel: int) -> None:
        self.id, self.silent, self._place = viewer, False, (0, 0, 0)
        self._loop, link = asyncio.new_event_loop(), socket.socket(type=socket.SOCK_DGRAM)
        person = {"viewer": viewer, "site": 0, "device": "tv", "ticket": ticket, "habit": "steady", "checks_in": False}
        self._viewer = Viewer(person, [agent_port], lambda port, data: link.sendto(data, ("127.0.0.1", port)),
                              self._loop.call_later, self, random.Random())
        self._loop.add_reader(link, lambda: self._viewer.hear(link.recv(2048), time.monotonic()))
        self._viewer.greet()
        self._each_second()
        background(self._loop.run_forever)
        until(f"viewer {viewer} is welcomed", lambda: self._viewer.clock, 20)
        self._loop.call_soon_threadsafe(self._viewer.request, channel, 0, AMPLE_KBPS)
        until(f"viewer {viewer} is admitted", lambda: self.kbps, 8)

    @property
    def kbps(self) -> int:
        return self._place[2]

    def add(self, kind: str, **fields: Any) -> None:
        """Takes what the viewer records."""
        if kind == "assigned":
            self._place = max(self._place, fields["place"])

    def _each_second(self) -> None:
        self._loop.call_later(1, self._each_second)
        if self._viewer.channel and not self.silent:
            self._viewer.report(0, AMPLE_KBPS)
