"""Runs the Python example on a socket that, like a NAT, lets in only those that it has written to."""

import runpy
import socket
import sys
from pathlib import Path
from typing import Any

EXAMPLE = Path(__file__).resolve().parents[4] / "examples" / "python"
written_to: set[Any] = set()


class Nat(socket.socket):
    def sendto(self, data: Any, to: Any, *rest: Any) -> int:
        sent = super().sendto(data, to)
        if to not in written_to:
            written_to.add(to)
            print(f"wrote to port {to[1]}", flush=True)
        return sent

    def recv(self, size: int, flags: int = 0) -> bytes:
        data, sender = self.recvfrom(size, flags)
        return data if sender in written_to else b""


setattr(socket, "socket", Nat)
sys.path.insert(0, str(EXAMPLE))
runpy.run_path(str(EXAMPLE / "viewer.py"), run_name="__main__")
