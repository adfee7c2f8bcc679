"""The Python example, with a scripted agent, name server and clock."""

import errno
import sys
import threading
import unittest
from pathlib import Path
from unittest import mock

sys.path.insert(0, str(Path(__file__).resolve().parents[4] / "examples/python"))
import viewer as example
from wire import HEADER, TAG_BYTES, Ticket, fixed64, nested, number, parse

TICKET = "tc1.CCoQBxgDKAE.0jq3kE95BVBbkdg1b1qJTQ"
OWNER, STANDBY, ELSEWHERE = (("127.0.0.%d" % host, 7500) for host in (1, 2, 3))
EPOCH = 1


class OpenTicket(Ticket):
    """Takes what the scripted agent sends as it stands."""

    def open(self, datagram):
        return datagram, True


class Network:
    """The viewer's socket and clock. Only the agents in `alive` answer, and only a Hello. Those in `idle` redirect to the owner."""

    def __init__(self):
        self.seconds, self.offline, self.alive = 1000.0, False, {OWNER}
        self.sent, self.inbox, self.idle = [], [], set()

    def sendto(self, datagram, agent):
        if self.offline:
            raise OSError(errno.ENETUNREACH, "Network is unreachable")
        message = parse(datagram[HEADER.size:-TAG_BYTES])
        self.sent.append((agent, message))
        if example.HELLO in message and agent in self.alive:
            welcome = fixed64(1, parse(message[example.HELLO])[2]) + fixed64(2, 9) + number(3, int(self.seconds * 1000))
            welcome += number(10, EPOCH)
            self.inbox.append(nested(example.WELCOME, welcome) + nested(example.STANDBY, nested(1, b"standby:7500") + fixed64(2, 1)))
        if agent in self.idle:
            self.inbox.append(nested(example.REDIRECT, nested(1, b"owner:7500") + number(2, EPOCH)))

    def recv(self, size):
        return self.inbox.pop(0)

    def select(self, readers, writers, errors, wait):
        if not self.inbox:
            self.seconds += wait + 0.001
        return (readers if self.inbox else []), [], []

    def recipients(self, kind):
        return [agent for agent, message in self.sent if kind in message]


class ExampleTest(unittest.TestCase):
    def setUp(self):
        self.network, self.names = Network(), {"agent": [OWNER], "standby": [STANDBY]}
        for target, name, stand_in in [
                (example, "now", lambda: self.network.seconds),
                (example, "Ticket", OpenTicket),
                (example.select, "select", self.network.select),
                (example.socket, "socket", lambda *_: self.network),
                (example.socket, "getaddrinfo", lambda host, *_: [(0, 0, 0, "", one) for one in self.names[host]])]:
            self.addCleanup(mock.patch.stopall)
            mock.patch.object(target, name, stand_in).start()
        self.viewer = example.Viewer(OpenTicket(TICKET), "agent:7500", "tv", 9000, print)
        self.run_for(3)

    def test_it_takes_a_names_addresses_of_its_sockets_family(self):
        def look_up(host, port, family, *_):
            found = {example.socket.AF_INET6: ("::1", 0), example.socket.AF_INET: ("127.0.0.1", 0)}
            return [(0, 0, 0, "", where) for kind, where in found.items() if family in (0, kind)]
        with mock.patch.object(example.socket, "getaddrinfo", look_up):
            for agent, host in ("[::2]:7500", "::1"), ("agent:7500", "127.0.0.1"):
                viewer = example.Viewer(OpenTicket(TICKET), agent, "tv", 9000, print, "standby:7500")
                self.assertEqual(viewer.book["standby:7500"], [(host, 7500)])

    def run_for(self, seconds):
        """Lets each look-up end. Returns to whom the viewer reported in that time."""
        self.network.sent.clear()
        for _ in range(seconds):
            self.viewer.run(1)
            for thread in set(threading.enumerate()) - {threading.current_thread()}:
                thread.join()
        return self.network.recipients(example.REPORT)

    def test_it_goes_on_after_its_box_had_no_address(self):
        self.network.offline = True
        self.run_for(130)  # long enough for a report, a check-in and a Hello
        self.network.offline = False
        self.assertIn(OWNER, self.run_for(2))

    def test_it_follows_the_name_of_an_agent_that_has_gone(self):
        self.names["agent"], self.network.alive = [ELSEWHERE], {ELSEWHERE}
        self.assertEqual(self.run_for(25)[-1], ELSEWHERE)

    def test_it_looks_the_name_up_after_two_seconds_without_a_reply(self):
        self.names["agent"], self.network.alive = [ELSEWHERE], {ELSEWHERE}
        self.viewer.tune(5, within_s=0.1)
        self.assertEqual(self.run_for(7)[-1], ELSEWHERE)

    def test_it_follows_the_redirect_back_after_following_the_name_away_from_the_owner(self):
        self.names.update(agent=[ELSEWHERE], owner=[OWNER])
        self.network.alive = set()
        self.assertEqual(self.run_for(25)[-1], ELSEWHERE)
        self.network.alive, self.network.idle = {OWNER}, {ELSEWHERE}
        self.assertEqual(self.run_for(5)[-1], OWNER)

    def test_it_stays_while_the_name_still_has_its_agent(self):
        self.names["agent"], self.network.alive = [ELSEWHERE, OWNER], set()
        self.assertEqual(set(self.run_for(45)), {OWNER})

    def test_it_stays_with_an_agent_that_answers(self):
        self.names["agent"] = [ELSEWHERE]
        self.assertEqual(set(self.run_for(45)), {OWNER})

    def test_it_waits_for_a_standby_to_call(self):
        self.names["agent"], self.network.alive = [STANDBY], set()
        self.assertEqual(set(self.run_for(45)), {OWNER})

    def test_it_reports_while_the_name_server_is_silent(self):
        answered, askers = threading.Event(), []

        def look_up(*_):
            askers.append(threading.current_thread())
            if askers[-1] is not threading.main_thread():
                answered.wait()
            raise OSError(errno.EAGAIN, "no answer")
        with mock.patch.object(example.socket, "getaddrinfo", look_up):
            self.network.sent.clear()
            self.viewer.run(30)
            answered.set()
            reports = len(self.network.recipients(example.REPORT))
            self.run_for(1)
        self.assertGreaterEqual(reports, 29)
        self.assertEqual([asker is threading.main_thread() for asker in askers], [False, False])  # once for each name

    def test_it_looks_up_no_standby_or_redirect_on_its_own_thread(self):
        askers = []
        with mock.patch.object(example, "addresses", lambda name: askers.append(threading.current_thread()) or [ELSEWHERE]):
            self.network.inbox.append(nested(example.STANDBY, nested(1, b"second:7500") + fixed64(2, 2)))
            self.network.inbox.append(nested(example.REDIRECT, nested(1, b"third:7500") + number(2, 2)))
            self.assertEqual(self.run_for(4)[-1], ELSEWHERE)
        self.assertNotIn(threading.main_thread(), askers)

    def test_it_follows_a_redirect_whose_first_look_up_failed(self):
        self.network.alive = {OWNER, ELSEWHERE}
        with mock.patch.object(example.socket, "getaddrinfo", side_effect=OSError(errno.EAGAIN, "no answer")):
            self.network.inbox.append(nested(example.REDIRECT, nested(1, b"third:7500") + number(2, 2)))
            self.run_for(1)
            self.viewer.run(0.95)
            self.assertEqual(self.network.recipients(example.HELLO), [])
            self.network.alive = {ELSEWHERE}
            self.run_for(2)
        self.names["third"] = [ELSEWHERE]
        self.assertEqual(self.run_for(6)[-1], ELSEWHERE)

    def test_it_returns_to_its_old_agent_if_a_redirects_name_is_never_known(self):
        with mock.patch.object(example.socket, "getaddrinfo", side_effect=OSError(errno.EAGAIN, "no answer")):
            self.network.inbox.append(nested(example.REDIRECT, nested(1, b"third:7500") + number(2, 2)))
            self.run_for(5)
            self.assertEqual(self.run_for(2)[-1:], [OWNER])

    def test_it_checks_in_with_a_standby_that_is_found_after_the_others_have_answered(self):
        found = threading.Event()
        with mock.patch.object(example, "addresses", lambda name: found.wait() and [self.names[name.split(":")[0]][0]]):
            self.names["second"] = [ELSEWHERE]
            self.network.inbox.append(nested(example.STANDBY, nested(1, b"standby:7500") + fixed64(2, 2) + nested(5, b"second:7500")))
            self.viewer.run(0.1)
            self.network.inbox.append(nested(example.STANDBY, fixed64(2, 7) + fixed64(3, self.viewer.check_in_nonce)))
            self.viewer.run(0.1)
            found.set()
            self.run_for(4)
        self.assertIn(ELSEWHERE, self.network.recipients(example.CHECK_IN))

    def test_it_leaves_after_a_join_that_was_not_settled(self):
        with mock.patch.object(sys, "argv", ["viewer.py", "agent:7500", TICKET]), self.assertRaisesRegex(SystemExit, "did not settle"):
            example.main()
        channels = [parse(message[example.REQUEST]).get(3) for _, message in self.network.sent if example.REQUEST in message]
        self.assertEqual((channels[0], channels[-1]), (1, 0))


if __name__ == "__main__":
    unittest.main()
