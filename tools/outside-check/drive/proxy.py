"""Proxies between the nodes, in a process of their own.

A blocked direction holds its bytes, and any close, until it is healed, as TCP does across a partition.
It drops its datagrams.
"""

import asyncio
import collections
import contextlib
import multiprocessing
import os
import socket
import threading

from record import Recorder


class Proxies:
    def __init__(self, links, folder):
        """links: (dialling node, dialled node, port to listen on, port to dial)."""
        self._pipe, theirs = multiprocessing.Pipe()
        self._lock = threading.Lock()
        self._process = multiprocessing.Process(target=_main, args=(links, folder, theirs), daemon=True)
        self._process.start()
        theirs.close()
        self._pipe.recv()

    def block(self, directions):
        self._call(directions, 1)

    def heal(self, directions):
        """Returns how many reads or connections were being held."""
        return self._call(directions, -1)

    def close(self):
        self._pipe.close()
        self._process.join(5)
        self._process.kill()

    def _call(self, directions, step):
        with self._lock:
            self._pipe.send((directions, step))
            return self._pipe.recv()


class _Gate:
    def __init__(self):
        self.blocks = self.waiting = 0
        self.opened = asyncio.Event()

    async def passed(self):
        while self.blocks:
            self.waiting += 1
            await self.opened.wait()
            self.waiting -= 1

    def change(self, step):
        self.blocks += step
        (self.opened.clear if self.blocks else self.opened.set)()
        return self.waiting


async def _pump(reader, writer, gate):
    try:
        while data := await reader.read(65536):
            await gate.passed()
            writer.write(data)
            await writer.drain()
    except OSError:
        pass  # a killed node resets its links
    await gate.passed()
    writer.close()


def _handler(port, out, back):
    async def handle(reader, writer):
        await out.passed()
        try:
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
        except OSError:
            writer.close()
            return
        await asyncio.gather(_pump(reader, far_writer, out), _pump(far_reader, writer, back))

    return handle


def _relay_datagrams(listen: int, port: int, out: _Gate, back: _Gate) -> None:
    """A link has one dialler, so whatever does not come from the dialled port comes from it."""
    relay = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    dialled = dialler = ("127.0.0.1", port)

    def pass_on() -> None:
        nonlocal dialler
        with contextlib.suppress(BlockingIOError):
            datagram, sender = relay.recvfrom(2048)
            dialler = dialler if sender == dialled else sender
            if not (back if sender == dialled else out).blocks:
                relay.sendto(datagram, dialler if sender == dialled else dialled)

    relay.bind(("127.0.0.1", listen))
    asyncio.get_running_loop().add_reader(relay, pass_on)


async def _serve(links, pipe):
    gates = collections.defaultdict(_Gate)
    for a, b, listen, port in links:
        await asyncio.start_server(_handler(port, gates[a, b], gates[b, a]), "127.0.0.1", listen)
        _relay_datagrams(listen, port, gates[a, b], gates[b, a])
    pipe.send("listening")
    try:
        while True:
            directions, step = await asyncio.get_running_loop().run_in_executor(None, pipe.recv)
            pipe.send(sum(gates[direction].change(step) for direction in directions))
    except EOFError:
        return


def _main(links, folder, pipe):
    os.setsid()  # as the audience does
    recorder = Recorder(folder, "proxies")
    loop = asyncio.new_event_loop()
    loop.set_exception_handler(lambda *_: None)  # links that are still open at the end
    recorder.watch_loop(loop)
    loop.run_until_complete(_serve(links, pipe))
    recorder.close()
