#!/usr/bin/env python3
"""A Tiercast viewer in the standard library alone. It follows docs/viewer-protocol.md."""

import argparse
import contextlib
import ipaddress
import secrets
import select
import socket
import sys
import threading
import time

from wire import Ticket, fixed64, nested, number, parse, repeated

HELLO, REPORT, REQUEST, CONFIRM, CHECK_IN = 3, 4, 5, 6, 7  # FromViewer
WELCOME, ANSWER, ASSIGNMENT, IDENTIFY, REDIRECT, STANDBY, TICK = 1, 2, 3, 4, 5, 6, 8  # ToViewer
ADMITTED, REFUSED = 1, 2
TOO_OLD, AGENT_CHANGED = 25, 26
REASONS = dict(enumerate(
    "requested own_link loss budget priority hold_down consolidation recovery trial catalog left expired".split(), 1))
REASONS.update(enumerate(
    "cut_off overload unknown_channel unplayable superseded too_old agent_changed site_full forwarder_down "
    "ticket_expired".split(), 20))
REASONS.update({13: "stopped", 40: "no_address", 41: "id_in_use", 42: "line_full", 45: "no_port", 46: "not_entitled"})
MOST_STANDBYS = 4
RESYNC_S, LOOK_UP_EVERY_S, LOST_S = 120, 20, 2
HELLO_EVERY_S, POLL_S = 0.1, 0.02
CHECK_IN_EVERY_S, CHECK_IN_RETRY_S, OVERDUE_PAUSE_S = 22, 2, 0.1


def now():
    """Seconds on a monotonic clock that runs on while the device sleeps, where there is one."""
    return time.clock_gettime(time.CLOCK_BOOTTIME) if hasattr(time, "CLOCK_BOOTTIME") else time.monotonic()


class Retry:
    """Something to send when due, and again with growing pauses."""

    def __init__(self, send, due=0):
        self.send, self.due, self.pause, self.since = send, due, 0.03, now()

    def poll(self):
        if now() >= self.due:
            self.send()
            self.due, self.pause = now() + self.pause, min(1, self.pause * 2)


class Viewer:
    def __init__(self, ticket, agent, device, bandwidth_kbps, on_assignment, standby=None):
        self.ticket, self.device, self.bandwidth_kbps = ticket, device, bandwidth_kbps
        self.on_assignment = on_assignment
        self.agent, self.standby_names = addresses(agent)[0], [standby] if standby else []
        self.book = {name: self.reachable(name) for name in (agent, standby) if name}  # as each name was last found
        self.socket = socket.socket(socket.AF_INET6 if ":" in self.agent[0] else socket.AF_INET, socket.SOCK_DGRAM)
        self.agent_name, self.looked_up_at = agent, now()
        self.look_ups: dict[str, threading.Thread] = {}  # those under way
        self.redirected = False  # until an agent has welcomed us
        self.former_name = agent  # of the agent that we write to, while a redirect's name has no address
        self.moved_to: list[tuple[str, int]] = []  # the name's addresses, while the agent's is not among them
        self.may_have_left_owner = False  # for a stand-in, or after a name
        self.standby_id = self.check_in_nonce = self.check_in_at = 0
        self.asked: list[tuple[str, int]] = []  # the standbys that the last check-in went to
        self.checked_in: set[int] = set()  # the ids of those that have answered the open check-in
        self.clock_id = None
        self.welcomed_at = self.welcome_ms = self.nonce = self.ticked_at = self.tick_ms = 0
        self.held_number = self.epoch = self.report_at = 0
        self.hello = self.request = None  # what is being retried
        self.channel = self.answer = None  # what is wanted, and what came of it
        self.made_under = self.request_id = 0

    def tune(self, channel, within_s=10):
        """Joins or changes channel, or leaves for channel 0. Returns the final answer's fields, or None."""
        self.channel, self.request, self.answer = channel, None, None
        self.run(within_s, lambda: self.answer is not None)
        return self.answer

    def run(self, seconds, done=lambda: False):
        until = now() + seconds
        while not done() and now() < until:
            self.send_what_is_due()
            dues = [until] + [retry.due for retry in (self.hello, self.request) if retry]
            dues += [now() + POLL_S] if self.look_ups else []
            wait = min(dues + ([self.report_at] if self.clock_id is not None else [])) - now()
            if select.select([self.socket], [], [], max(0, wait))[0]:
                try:
                    self.hear(self.socket.recv(512))
                except (ValueError, TypeError, OSError):
                    pass  # a malformed datagram is dropped, like a lost one

    def send_what_is_due(self):
        names = [self.agent_name, *self.standby_names]
        silent = any(retry and now() - retry.since >= LOST_S for retry in (self.hello, self.request))
        in_doubt = silent or not all(name in self.book for name in names)
        # Reports get no reply, so a name is also looked up when all seems well.
        if now() - self.looked_up_at >= (LOST_S if in_doubt else LOOK_UP_EVERY_S):
            self.look_up(*names)
        for name in [name for name, thread in self.look_ups.items() if not thread.is_alive()]:
            del self.look_ups[name]
            if name == self.agent_name:
                self.follow_name()
        if self.standbys() != self.asked:
            self.check_in_at = 0  # a look-up has found another
        if self.moved_to and self.hello and now() - self.hello.since >= LOST_S:
            self.agent, self.moved_to, self.may_have_left_owner = self.moved_to[0], [], True
        if self.clock_id is None or now() - self.welcomed_at > RESYNC_S:
            self.greet()
        if self.clock_id is not None and self.channel is not None and not self.request:
            self.make_request()
        if self.clock_id is not None and now() >= self.report_at:
            self.report_at = now() + 1
            self.send(REPORT, self.report())
        for retry in (self.hello, self.request):
            if retry:
                if retry.pause > OVERDUE_PAUSE_S and now() >= retry.due:
                    self.check_in()  # the agent is slow to answer: has a standby taken over?
                retry.poll()
        if self.clock_id is not None and now() >= self.check_in_at:
            self.check_in()

    def reachable(self, name):
        found = [where for where in addresses(name) if (":" in where[0]) == (":" in self.agent[0])]
        if not found:
            raise ValueError(f"'{name}' has no address of the agent's IP version")
        return found

    def look_up(self, *names):
        """Each runs on a thread of its own, because a silent name server blocks it for seconds. A failure changes nothing."""
        def find(name):
            with contextlib.suppress(OSError, ValueError):
                self.book[name] = self.reachable(name)
        for name in set(names) - set(self.look_ups):
            self.look_ups[name] = threading.Thread(target=find, args=(name,), daemon=True)
            self.look_ups[name].start()
        self.looked_up_at = now()

    def follow_name(self):
        agents = self.book.get(self.agent_name)
        if agents and self.redirected:
            self.agent = agents[0]
        elif agents:
            # It may name standbys too, in any order. One of those calls us when it has the site.
            self.moved_to = [] if self.agent in agents else [one for one in agents if one not in self.standbys()]
            if self.moved_to:
                self.greet()  # the name may have moved ahead of the site, so see whether the agent has gone

    def standbys(self):
        found = [self.book[name][0] for name in self.standby_names if name in self.book]
        return [agent for agent in dict.fromkeys(found) if agent != self.agent][:MOST_STANDBYS]

    def check_in(self):
        """Tells each standby where we are, which also keeps a NAT open for it."""
        self.asked = self.standbys()
        if self.asked:
            self.checked_in.clear()
            self.check_in_nonce, self.check_in_at = secrets.randbits(64) | 1, now() + CHECK_IN_RETRY_S
            sent_ms = self.site_us() // 1000 if self.clock_id else 0
            body = nested(1, self.ticket.claims) + fixed64(2, self.check_in_nonce) + number(3, sent_ms)
            for standby in self.asked:
                self.send_to(standby, fixed64(1, self.clock_id or 0) + nested(CHECK_IN, body))

    def greet(self):
        if not self.hello:
            self.nonce = secrets.randbits(64)
            body = nested(HELLO, nested(1, self.ticket.claims) + fixed64(2, self.nonce))
            self.hello = Retry(lambda: self.send_to_agent(body), due=self.welcomed_at + HELLO_EVERY_S)

    def make_request(self):
        self.request_id = max(self.site_us(), self.request_id + 1 if self.made_under == self.clock_id else 1)
        self.made_under = self.clock_id
        body = fixed64(1, self.made_under) + number(2, self.request_id) + number(3, self.channel)
        body += nested(4, self.device.encode())
        self.request = Retry(lambda: self.send(REQUEST, body + nested(5, self.report())))

    def hear(self, datagram):
        body, genuine = self.ticket.open(datagram)
        message = {field: parse(value) for field, value in parse(body or b"").items() if field <= TICK}
        if IDENTIFY in message:
            self.greet()
        if not genuine:
            return
        welcome = message.get(WELCOME)
        welcomed = welcome is not None and self.hello and welcome.get(1, 0) == self.nonce
        if welcomed:
            self.hello, self.redirected = None, False
            self.agent_name = self.agent_name if self.agent_name in self.book else self.former_name
            if welcome.get(10):  # its epoch, so that an agent that it has replaced cannot call us back
                self.epoch, self.may_have_left_owner = welcome[10], False
            self.clock_id, self.welcome_ms, self.welcomed_at = welcome.get(2, 0), welcome.get(3, 0), now()
            self.tick_ms, self.ticked_at = self.welcome_ms, self.welcomed_at
        tick = message.get(TICK)
        if tick and tick.get(1) == self.clock_id and tick.get(2, 0) > self.not_before_ms():
            self.tick_ms, self.ticked_at = tick[2], now()
        assignment = message.get(ASSIGNMENT)
        if assignment and assignment.get(1, 0) > self.held_number:
            self.held_number = assignment[1]
            self.on_assignment(*(assignment.get(field, 0) for field in (2, 3, 4, 5, 6)))
        if (welcomed or assignment) and self.clock_id is not None:
            self.send(CONFIRM, number(1, self.site_us() // 1000))
        if ANSWER in message:
            self.settle(message[ANSWER])
        if REDIRECT in message and message[REDIRECT].get(2, 0) >= self.epoch + (0 if self.may_have_left_owner else 1):
            self.move_to(message[REDIRECT].get(1, b"").decode(), message[REDIRECT][2])
        if STANDBY in message:
            self.hear_standby(message[STANDBY], repeated(parse(body)[STANDBY], 5))

    def hear_standby(self, standby, others):
        where, nonce = standby.get(1, b"").decode(), standby.get(3, 0)
        if not nonce and standby.get(2) != self.standby_id:
            self.stand_by_at([where] + [other.decode() for other in others], standby.get(2))
        elif nonce and nonce == self.check_in_nonce:
            self.checked_in.add(standby.get(2, 0))
            if len(self.checked_in) >= len(self.asked):
                self.check_in_nonce, self.check_in_at = 0, now() + CHECK_IN_EVERY_S
            if standby.get(4):  # it stands in for an agent that failed while the site was cut off
                self.move_to(where, self.epoch, stand_in=True)

    def stand_by_at(self, names: list[str], notice_id: int) -> None:
        self.standby_names = [name for name in dict.fromkeys(names) if name != self.agent_name]
        self.standby_id, self.check_in_nonce, self.check_in_at = notice_id, 0, 0
        self.look_up(self.agent_name, *self.standby_names)

    def move_to(self, name, epoch, stand_in=False):
        self.former_name = self.agent_name if self.agent_name in self.book else self.former_name
        self.agent_name, self.moved_to, self.redirected = name, [], True
        self.epoch, self.may_have_left_owner, self.hello = epoch, stand_in, None
        self.stand_by_at(self.standby_names + [self.former_name], 0)  # it may come back as a standby
        self.follow_name()
        self.greet()

    def settle(self, answer):
        ours = self.request and (answer.get(1, 0), answer.get(2, 0)) == (self.made_under, self.request_id)
        if ours and answer.get(4) == AGENT_CHANGED:
            self.request = None  # the channel is still wanted, so a new request follows
        elif ours and (answer.get(3) in (ADMITTED, REFUSED) or answer.get(4) == TOO_OLD):
            self.request, self.channel, self.answer = None, None, answer
        elif ours:
            self.request.since = now()  # it is pending, so the agent is there

    def report(self):
        return number(1, self.site_us() // 1000) + number(2, self.bandwidth_kbps) + number(6, self.not_before_ms())

    def not_before_ms(self):
        """The earliest that the site's time can be, even if our clock is slewed to run a twelfth fast."""
        return self.tick_ms + int((now() - self.ticked_at) * 1000 * 12 / 13)

    def site_us(self):
        return self.welcome_ms * 1000 + int((now() - self.welcomed_at) * 1e6)

    def send(self, field, body):
        message = fixed64(1, self.clock_id) + number(2, self.held_number) + nested(field, body)
        self.send_to_agent(message)

    def send_to_agent(self, message):
        # A redirect's look-up gets a head start, since a Welcome from the agent that we have left would end the move.
        found = not self.redirected or self.agent in self.book.get(self.agent_name, [])
        if found or (self.hello and now() - self.hello.since >= LOST_S):
            self.send_to(self.agent, message)

    def send_to(self, agent, message):
        with contextlib.suppress(OSError):  # a box may have no address for a while; the datagram is as good as lost
            self.socket.sendto(self.ticket.seal(message), agent)


def addresses(text):
    host, _, port = text.rpartition(":")
    if not host or not port.isdigit() or int(port) > 65535:
        raise ValueError(f"'{text}' is not host:port")
    if ":" in host:
        return [(host.strip("[]"), int(port))]
    found = socket.getaddrinfo(host, None, socket.AF_UNSPEC, socket.SOCK_DGRAM)
    return sorted(((where[0], int(port)) for *_, where in found), key=lambda where: ":" in where[0])  # IPv4 first


def show(channel, kbps, group, reason, source):
    if channel == 0:
        place = "session ended"
    elif kbps == 0:
        place = f"channel {channel} parked"
    else:
        sender = f"{ipaddress.IPv4Address(source)}@" if source else ""
        place = f"channel {channel} at {kbps} kbit/s in {sender}{ipaddress.IPv4Address(group >> 16)}:{group & 0xFFFF}"
    print(f"{place} ({REASONS.get(reason, reason)})", flush=True)


def main():
    flags = argparse.ArgumentParser(description="Joins a channel and prints each assignment. Ctrl-C leaves.")
    flags.add_argument("agent", help="host:port of the site's agent")
    flags.add_argument("ticket", help="from 'tiercast ticket'")
    flags.add_argument("--standby", help="host:port of its standby, in case the agent has already failed")
    flags.add_argument("--channel", type=int, default=1)
    flags.add_argument("--device", default="tv")
    flags.add_argument("--bandwidth-kbps", type=int, default=100_000)
    flags.add_argument("--seconds", type=float, default=float("inf"), help="leave after this long")
    args = flags.parse_args()
    if args.channel < 1 or args.bandwidth_kbps < 0:
        flags.error("a channel is at least 1, and a bandwidth at least 0")
    try:
        viewer = Viewer(Ticket(args.ticket), args.agent, args.device, args.bandwidth_kbps, show, args.standby)
    except (ValueError, OSError) as error:
        flags.error(str(error))
    problem = None
    with contextlib.suppress(KeyboardInterrupt):
        answer = viewer.tune(args.channel)
        if answer is None:
            problem = f"the agent at {args.agent} did not settle the join"
        elif answer[3] == REFUSED:
            sys.exit(f"refused: {REASONS.get(answer.get(4), answer.get(4))}")
        else:
            viewer.run(args.seconds)
    viewer.tune(0, within_s=2)  # an unsettled join may yet be admitted, and would hold its room for 260 s
    sys.exit(problem)


if __name__ == "__main__":
    main()
