"""A WebSocket, and a headless Chromium that runs the example page."""
import itertools
import json
import os
import socket
import urllib.request
from contextlib import suppress
from typing import Any

from rig.script import ROOT, background, need, spawn, until

TEXT, CLOSE, PING, PONG = 1, 8, 9, 10
DEBUGGING_PORT = 19222


class WebSocket:
    """It carries JSON, and answers pings as browsers do. All that arrives is kept in `heard`."""

    def __init__(self, port: int, path: str = "/v1/socket") -> None:
        self.heard: list[Any] = []
        self._link = socket.create_connection(("127.0.0.1", port))
        self._link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._link.sendall(f"GET {path} HTTP/1.1\r\nHost: 127.0.0.1:{port}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                           "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n".encode())
        self._file = self._link.makefile("rb")
        need(b" 101 " in self._file.readline(), f"{path} is no WebSocket")
        while self._file.readline().strip():
            pass
        background(self._read)

    def send(self, **message: object) -> None:
        self._frame(TEXT, json.dumps(message).encode())

    def _frame(self, kind: int, data: bytes) -> None:
        size = bytes([128 | len(data)]) if len(data) < 126 else b"\xfe" + len(data).to_bytes(2, "big")
        self._link.sendall(bytes([128 | kind]) + size + bytes(4) + data)

    def _read(self) -> None:
        with suppress(OSError, ValueError):  # the other end has gone
            while True:
                kind, size = self._file.read(2)
                data = self._file.read(size if size < 126 else int.from_bytes(self._file.read(2 if size == 126 else 8), "big"))
                if kind & 15 == PING:
                    self._frame(PONG, data)
                elif kind & 15 == TEXT:
                    self.heard.append(json.loads(data))
                elif kind & 15 == CLOSE:
                    return


class Browser:
    def __init__(self) -> None:
        self._ids = itertools.count(1)
        self.process = spawn(
            "chromium", "chromium", "--headless", "--no-sandbox", "--disable-gpu", "--no-first-run", "--no-proxy-server",
            "--disable-background-networking", "--disable-component-update", "--disable-dev-shm-usage",
            "--disable-crash-reporter", "--disable-breakpad",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE localhost, EXCLUDE 127.0.0.*, EXCLUDE 10.9.*",
            "--user-data-dir=chromium", f"--remote-debugging-port={DEBUGGING_PORT}",
            (ROOT / "examples/browser/index.html").as_uri(), HOME=os.getcwd(), TMPDIR=os.getcwd())
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        pages = until("Chromium has started", lambda: [
            tab for tab in json.load(direct.open(f"http://127.0.0.1:{DEBUGGING_PORT}/json")) if tab["type"] == "page"])
        self._link = WebSocket(DEBUGGING_PORT, "/devtools/page/" + pages[0]["id"])
        until("the page has loaded", lambda: self.js("document.readyState === 'complete' && typeof TiercastViewer === 'function'"))

    def js(self, expression: str) -> Any:
        number = next(self._ids)
        self._link.send(id=number, method="Runtime.evaluate", params={"expression": expression, "returnByValue": True})
        result = until("Chromium answers", lambda: [m for m in self._link.heard if m.get("id") == number], every_s=0.01)[0]["result"]
        need("exceptionDetails" not in result, f"the page threw: {result.get('exceptionDetails')}")
        return result["result"].get("value")

    def watch(self, agent: str, ticket: str, channel: int) -> None:
        """Fills in the page's form, and presses Watch."""
        for field, value in {"agent": agent, "ticket": ticket, "channel": channel}.items():
            self.js(f"document.getElementById('{field}').value = {json.dumps(value)}")
        self.js("document.getElementById('watch').click()")

    def screen(self) -> str:
        return str(self.js("document.getElementById('screen').textContent"))
