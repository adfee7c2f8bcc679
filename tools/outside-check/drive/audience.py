"""The viewers. Those of each half are on one event loop, in a process of their own."""

import asyncio
import collections
import functools
import multiprocessing
import os
import random
import socket
import struct
import threading
import time

import network
from drive import wire
from drive.habits import Habit
from drive.viewer import Viewer
from record import Recorder, now

VIEWERS_PER_SOCKET = 32
# The kernel dates each datagram, so that a backlog here cannot set a viewer's clock back and earn it an Identify.
SO_TIMESTAMPNS, TIMESPEC = 35, struct.Struct("ll")


class Audience:
    def __init__(self, people, agent_ports, folder, seed):
        self._pipes, self._processes, self._lock = [], [], threading.Lock()
        for half, ports in agent_ports.items():
            ours, theirs = multiprocessing.Pipe()
            some = [person for person in people if network.half_of(person["site"]) == half]
            recorded = folder, f"audience-{half}"
            process = multiprocessing.Process(target=_main, args=(some, ports, recorded, seed, theirs), daemon=True)
            process.start()
            theirs.close()
            self._pipes.append(ours)
            self._processes.append(process)

    def watching(self):
        return sum(answer[0] for answer in self._ask("count"))

    def calm_down(self):
        """Stops new requests and wakes the sleepers. Returns how many requests are open, and viewers asleep."""
        return sum(answer[1] for answer in self._ask("calm"))

    def using(self, port):
        """How many waking viewers that were ever welcomed still send to this port."""
        return sum(answer[2][port] for answer in self._ask("count"))

    def readdress(self, old_port: int, new_port: int) -> None:
        """Sleepers learn the new address as if from a new ticket, since nothing else could tell them."""
        self._ask((old_port, new_port))

    def close(self):
        for pipe in self._pipes:
            pipe.close()
        for process in self._processes:
            process.join(20)
            process.kill()

    def _ask(self, question):
        with self._lock:
            for pipe in self._pipes:
                pipe.send(question)
            return [pipe.recv() for pipe in self._pipes]


def _send(port, agent_port, datagram):
    try:
        port.sendto(datagram, ("127.0.0.1", agent_port))
    except BlockingIOError:
        pass  # a lost datagram


def _receive(port, viewers):
    for _ in range(16):
        try:
            datagram, stamps, _, _ = port.recvmsg(2048, 64)
        except BlockingIOError:
            return
        kind, site, viewer = wire.HEADER.unpack_from(datagram)
        if kind == wire.FROM_AGENT and viewers[viewer].site == site:
            seconds, nanoseconds = TIMESPEC.unpack(stamps[0][2])
            viewers[viewer].hear(datagram, now() - max(0, time.time() - seconds - nanoseconds / 1e9))


def _main(people, agents, recorded, seed, pipe):
    os.setsid()  # Linux shares cores out by session, so the nodes' many threads cannot crowd this one out
    recorder, loop = Recorder(*recorded), asyncio.new_event_loop()
    loop.set_exception_handler(lambda _, error: recorder.add("trouble", what=f"the audience failed: {error}"))
    viewers, habits = {}, []
    for n, person in enumerate(people):
        if n % VIEWERS_PER_SOCKET == 0:
            port = socket.socket(type=socket.SOCK_DGRAM)
            port.bind(("127.0.0.1", 0))
            port.setblocking(False)
            port.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
            loop.add_reader(port, _receive, port, viewers)
        send = functools.partial(_send, port)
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
    for viewer in viewers.values():
        if viewer.asleep:  # the run was cut short, and its silence must still be recorded
            viewer.wake()
    recorder.close()
