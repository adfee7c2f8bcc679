"""A viewer's check-ins with its site's standby, by "The standby" in docs/viewer-protocol.md."""

from __future__ import annotations

import random
from collections.abc import Callable


class Standby:
    def __init__(self, check_in: Callable[[int, int], None], later: Callable[..., object], draw: random.Random) -> None:
        self._check_in, self._later, self._draw = check_in, later, draw
        self.port = self._id = self._nonce = 0

    def named(self, port: int, its_id: int) -> None:
        if (port, its_id) != (self.port, self._id):
            self.port, self._id = port, its_id
            self._start(0)

    def answered(self, nonce: int) -> None:
        if nonce == self._nonce:
            self._start(self._draw.uniform(20, 26))

    def ask(self) -> None:
        if self.port:
            self._check_in(self.port, self._nonce)

    def _start(self, after_s: float) -> None:
        self._nonce = self._draw.getrandbits(63) + 1
        self._later(after_s, self._repeat, self._nonce, 1)

    def _repeat(self, nonce: int, wait_s: float) -> None:
        if nonce == self._nonce:
            self.ask()
            self._later(wait_s, self._repeat, nonce, min(4, 2 * wait_s))
