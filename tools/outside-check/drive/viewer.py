"""One viewer, as docs/viewer-protocol.md describes it. It does what it is told and records everything."""

import network
from drive import wire
from drive.standby import Standby
from drive.wire import Message, fixed64, nested, number
from record import now


def _longer(wait_s: float, since: float) -> float:
    """The pause doubles up to 1 s, and is then a quarter of the time waited, up to 2 s."""
    return min(2 * wait_s, max(1, (now() - since) / 4), 2)


class Viewer:
    def __init__(self, person, agent_ports, send, later, recorder, random):
        self.id, self.site, self.device = person["viewer"], person["site"], person["device"]
        self._claims, self._secret = wire.open_ticket(person["ticket"])
        if person["habit"] == "forger":  # the last of a repeated field wins, so this claims to be critical
            self._claims += number(3, 1)
        self.agent_port, self._epoch = agent_ports[0], 0
        self._known_agents = {f"127.0.0.1:{port}".encode(): port for port in agent_ports}
        self._send_to, self._later, self._recorder, self._random = send, later, recorder, random
        self.clock = self.channel = self._held = self._nonce = self._greeted = self._last_id = self._offset = 0
        self.open, self._settled, self._newest = {}, [], 0
        self._asked = 0, 0, None  # the arguments of the newest request
        self._told = 0, 0.0  # a site time in ms, and a moment by which it had come
        self.asleep = 0.0  # since when
        self._checks_in, self._at_stand_in = person["checks_in"], False
        self._standby = Standby(self._check_in, later, random)

    def sleep(self) -> None:
        self.asleep = now()

    def wake(self) -> None:
        self._recorder.add("silence", viewer=self.id, since=self.asleep)
        self.asleep = 0.0
        self._nonce = 0
        self.greet()

    def greet(self):
        """Says Hello until it is welcomed."""
        if not self._nonce:
            self._nonce, self._greeted = self._random.getrandbits(63) + 1, now()
            self._repeat_hello(self._nonce, 0.4)

    def report(self, age_s, kbps):
        datagram = self._say(nested(4, self._measurement(age_s, kbps)))
        if self._random.random() < 0.02:
            self._later(self._random.uniform(0, 12), self._send, datagram)

    def request(self, channel, age_s, kbps):
        self._last_id = max(self._last_id + 1, int((now() + self._offset) * 1e6))
        key = self._newest = self.clock ^ self._last_id
        self._asked = channel, age_s, kbps
        body = fixed64(1, self.clock) + number(2, self._last_id) + number(3, channel) + nested(4, self.device.encode())
        self.open[key] = nested(5, body + (nested(5, self._measurement(age_s, kbps)) if kbps else b""))
        self._recorder.add("request", viewer=self.id, key=key, channel=channel, port=self.agent_port)
        datagram = self._retry(key, 0.03, now())
        if self._random.random() < 0.1:
            self._later(self._random.choice((0, self._random.uniform(0, 35))), self._send, datagram)

    def repeat_a_settled_request(self):
        if self._settled:
            self._repeat(*self._random.choice(self._settled)[1:])

    def hear(self, datagram, arrived):
        if self.asleep:
            return
        message = Message(datagram[wire.HEADER.size : -8])
        if datagram[-8:] == bytes(8) and message.child(4):
            self._recorder.add("identify", viewer=self.id, cause=message.child(4)[1])
            self.greet()
            return
        if datagram[-8:] != wire.siphash(self._secret, datagram[:-8]):
            self._recorder.add("bad_tag", viewer=self.id)
            return
        welcome, answer, assignment = message.child(1), message.child(2), message.child(3)
        place = assignment and (assignment[1], assignment[2], assignment[3])
        if place:
            self._recorder.add("assigned", viewer=self.id, place=place)
        if answer:
            fields = {"outcome": answer[3], "reason": answer[4], "place": place}
            self._recorder.add("answer", viewer=self.id, key=answer[1] ^ answer[2], **fields)
        if redirect := message.child(5):
            self._follow(redirect)
        if self._checks_in and (standby := message.child(6)):
            self._hear_of_standby(standby)
        if self._random.random() < 0.03:
            return  # as if lost, so that requests are retried after they have taken effect
        if welcome and welcome[1] == self._nonce:
            self._welcomed(welcome, arrived)
        if (tick := message.child(8)) and tick[1] == self.clock and tick[2] > self._not_before_ms(arrived):
            self._told = tick[2], arrived
        if place and place[0] > self._held:
            self._held, self.channel = place[:2]
        if self.clock and (welcome or place):
            self._say(nested(6, number(1, self._site_ms(now()))))
        if answer and (answer[3] != network.PENDING or answer[4] in (network.TOO_OLD, network.AGENT_CHANGED)):
            newest = answer[1] ^ answer[2] == self._newest
            if body := self.open.pop(answer[1] ^ answer[2], None):
                self._settled = self._settled[-11:] + [(answer[2], answer[1] ^ answer[2], body)]
                if newest:
                    self.open.clear()  # older ones need no more retries
                if newest and answer[4] == network.AGENT_CHANGED:
                    self.request(*self._asked)

    def _follow(self, redirect):
        port = self._known_agents[redirect[1]]  # it sends nowhere else
        self._recorder.add("redirect", viewer=self.id, port=port, epoch=redirect[2])
        if redirect[2] > self._epoch or (redirect[2] == self._epoch and self._at_stand_in):
            self._epoch, self._at_stand_in = redirect[2], False
            self.move_to(port)

    def _hear_of_standby(self, standby: Message) -> None:
        port = self._known_agents[standby[1]] if standby[1] else self._standby.port_asked(standby[3])
        if standby[4] and port and port != self.agent_port:
            self._at_stand_in = True
            self.move_to(port)
        elif standby[3]:
            self._standby.answered(standby[3])
        else:
            named = [port, *(self._known_agents[other] for other in standby.all(5))]
            self._standby.named([port for port in named if port], standby[2])

    def move_to(self, port: int) -> None:
        self._standby.took_over(port, self.agent_port)
        self._recorder.add("moved", viewer=self.id, port=port, former=self.agent_port)
        self.agent_port, self._nonce = port, 0
        self.greet()

    def _check_in(self, port: int, nonce: int, waiting: bool) -> None:
        body = nested(7, nested(1, self._claims) + fixed64(2, nonce) + number(3, self._site_ms(now())) + number(4, waiting))
        if not self.asleep:
            self._send_to(port, wire.seal(self.site, self.id, fixed64(1, self.clock) + body, self._secret))

    def _send(self, datagram):
        if not self.asleep:
            self._send_to(self.agent_port, datagram)

    def _welcomed(self, welcome, arrived):
        if is_new := welcome[2] != self.clock:
            self._last_id = 0
            for made_us, key, body in self._settled[-3:]:  # again, just when their times look right on the new clock
                if (wait_s := made_us / 1e6 - welcome[3] / 1000) > 0:
                    self._later(wait_s + self._random.uniform(0, 2), self._repeat, key, body)
        self.clock, self._offset, self._nonce = welcome[2], welcome[3] / 1000 - arrived, 0
        self._told = welcome[3], arrived
        if self._checks_in and welcome[10]:
            self._epoch = welcome[10]
        self._recorder.add("welcome", viewer=self.id, clock=self.clock, lag=arrived - self._greeted, now_ms=welcome[3])
        if is_new:
            for key in self.open:
                self._retry(key, 0.03, now())

    def _repeat(self, key: int, body: bytes) -> None:
        self._recorder.add("repeat", viewer=self.id, key=key)
        self._say(body)

    def _repeat_hello(self, nonce, wait_s):
        if nonce == self._nonce:
            body = nested(3, nested(1, self._claims) + fixed64(2, nonce))
            self._send(wire.seal(self.site, self.id, body, self._secret))
            if now() - self._greeted > 0.1:
                self._standby.ask(bool(self.open))
            self._later(
                wait_s * self._random.uniform(1, 1.5), self._repeat_hello, nonce, _longer(wait_s, self._greeted)
            )

    def _retry(self, key, wait_s, since, clock=None):
        """The pauses start afresh under a new clock, which ends those that began under `clock`."""
        if key in self.open and clock in (None, self.clock):
            self._later(wait_s, self._retry, key, _longer(wait_s, since), since, self.clock)
            if wait_s > 0.2:  # it has waited 0.21 s
                self._standby.ask(bool(self.open))
            return self._say(self.open[key])
        return None

    def _site_ms(self, moment):
        return max(1, int((moment + self._offset) * 1000))

    def _not_before_ms(self, moment):
        elapsed_ms = (moment - self._told[1]) * 1000
        return max(1, int(self._told[0] + elapsed_ms - abs(elapsed_ms) / 13))

    def _measurement(self, age_s, kbps):
        measured = now() - age_s
        self._recorder.add("report", viewer=self.id, measured=measured, kbps=kbps)
        return number(1, self._site_ms(measured)) + number(2, kbps) + number(6, self._not_before_ms(measured))

    def _say(self, body):
        datagram = wire.seal(self.site, self.id, fixed64(1, self.clock) + number(2, self._held) + body, self._secret)
        self._send(datagram)
        return datagram
