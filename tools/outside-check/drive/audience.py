"""All the viewers, on one event loop in a process of their own."""

import asyncio
import collections
import functools
import multiprocessing
import random
import socket
import threading

import network
from drive import wire
from drive.habits import Habit
from drive.viewer import Viewer
from record import Recorder

VIEWERS_PER_SOCKET = 32


class Audience:
    def __init__(self, people, agent_ports, folder, seed):
        self._pipe, theirs = multiprocessing.Pipe()
        self._lock = threading.Lock()
        self._process = multiprocessing.Process(
            target=_main, args=(people, agent_ports, folder, seed, theirs), daemon=True
        )
        self._process.start()
        theirs.close()

    def watching(self):
        return self._ask("count")[0]

    def calm_down(self):
        """Stops new requests and wakes the sleepers. Returns how many requests are open, and viewers asleep."""
        return self._ask("calm")[1]

    def using(self, port):
        """How many waking viewers that were ever welcomed still send to this port."""
        return self._ask("count")[2][port]

    def readdress(self, old_port: int, new_port: int) -> None:
        """Sleepers learn the new address as if from a new ticket, since nothing else could tell them."""
        self._ask((old_port, new_port))

    def close(self):
        self._pipe.close()
        self._process.join(20)
        self._process.kill()

    def _ask(self, question):
        with self._lock:
            self._pipe.send(question)
            return self._pipe.recv()


def _send(port, agent_port, datagram):
    try:
        port.sendto(datagram, ("127.0.0.1", agent_port))
    except BlockingIOError:
        pass  # a lost datagram


def _receive(port, viewers):
    for _ in range(64):
        try:
            datagram = port.recv(2048)
        except BlockingIOError:
            return
        kind, site, viewer = wire.HEADER.unpack_from(datagram)
        if kind == wire.FROM_AGENT and viewers[viewer].site == site:
            viewers[viewer].hear(datagram)


def _main(people, agent_ports, folder, seed, pipe):
    recorder, loop = Recorder(folder, "audience"), asyncio.new_event_loop()
    loop.set_exception_handler(lambda _, error: recorder.add("trouble", what=f"the audience failed: {error}"))
    viewers, habits = {}, []
    for n, person in enumerate(people):
        if n % VIEWERS_PER_SOCKET == 0:
            port = socket.socket(type=socket.SOCK_DGRAM)
            port.bind(("127.0.0.1", 0))
            port.setblocking(False)
            loop.add_reader(port, _receive, port, viewers)
        send, agents = functools.partial(_send, port), agent_ports[network.half_of(person["site"])]
        draw = random.Random(f"{seed} viewer {person['viewer']}")
        viewer = viewers[person["viewer"]] = Viewer(person, agents, send, loop.call_later, recorder, draw)
        habits.append(Habit(person["habit"], viewer, loop.call_later, draw))

    def answer():
        try:
            question = pipe.recv()
        except EOFError:
            loop.stop()
            return
        for habit in habits:
            habit.zapping &= question != "calm"
        everyone = viewers.values()
        for viewer in everyone if isinstance(question, tuple) else ():
            if viewer.agent_port == question[0] and viewer.clock:
                viewer.move_to(question[1])
        ports = collections.Counter(v.agent_port for v in everyone if v.clock and not v.asleep)
        pipe.send((sum(v.channel > 0 for v in everyone), sum(len(v.open) + bool(v.asleep) for v in everyone), ports))

    loop.add_reader(pipe, answer)
    recorder.watch_loop(loop)
    loop.run_forever()
    recorder.close()
