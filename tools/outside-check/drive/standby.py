"""A viewer's check-ins with its site's standbys, by "The standby" in docs/viewer-protocol.md."""

from __future__ import annotations

import random
from collections.abc import Callable


class Standby:
    def __init__(self, check_in: Callable[[int, int, bool], None], later: Callable[..., object], draw: random.Random) -> None:
        self._check_in, self._later, self._draw = check_in, later, draw
        self._nonces: dict[int, int] = {}  # by port, of those that were last named
        self._formers: set[int] = set()
        self._id = self._unanswered = 0

    def named(self, ports: list[int], their_id: int) -> None:
        if (ports, their_id) != (list(self._nonces), self._id):
            self._formers = (self._formers | self._nonces.keys()) - set(ports)
            self._nonces, self._id = {}, their_id
            for port in ports:
                self._start(port, 0)

    def took_over(self, port: int, former: int) -> None:
        self.named([other for other in dict.fromkeys([*self._nonces, former]) if other != port], 0)
        self._formers.discard(port)

    def port_asked(self, nonce: int) -> int:
        """A former agent's port is its own nonce. 0 if nobody was asked under it."""
        asked = {former: former for former in self._formers} | {n: port for port, n in self._nonces.items()}
        return asked.get(nonce, 0)

    def answered(self, nonce: int) -> None:
        if (port := self.port_asked(nonce)) in self._nonces:
            self._unanswered = 0
            self._start(port, self._draw.uniform(20, 26))

    def ask(self, waiting: bool) -> None:
        """For a retry that has had no reply. `waiting`: a request is open."""
        for port in self._nonces:
            self._ask(port, waiting)

    def _ask(self, port: int, waiting: bool) -> None:
        self._check_in(port, self._nonces[port], waiting)
        self._unanswered += 1
        for former in self._formers if self._unanswered > 3 else ():
            self._check_in(former, former, waiting)

    def _start(self, port: int, after_s: float) -> None:
        self._nonces[port] = self._draw.getrandbits(63) + 1
        self._later(after_s, self._repeat, port, self._nonces[port], 1)

    def _repeat(self, port: int, nonce: int, wait_s: float) -> None:
        if nonce == self._nonces.get(port):
            self._ask(port, False)
            self._later(wait_s, self._repeat, port, nonce, min(4, 2 * wait_s))
