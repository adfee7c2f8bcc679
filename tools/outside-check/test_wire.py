"""The client's encoding, against the test vectors of docs/viewer-protocol.md and of the SipHash paper."""

import unittest

from drive import wire


class WireTest(unittest.TestCase):
    def test_siphash(self):
        self.assertEqual(0xA129CA6149BE45E5, int.from_bytes(wire.siphash(bytes(range(16)), bytes(range(15))), "little"))

    def test_hello(self):
        claims, secret = wire.open_ticket("tc1.CCoQBxgDKAE.0jq3kE95BVBbkdg1b1qJTQ")
        hello = wire.seal(7, 42, wire.nested(3, wire.nested(1, claims) + wire.fixed64(2, 1)), secret)
        expected = "11 00000007 000000000000002a 1a130a08082a100718032801110100000000000000 44aae59704f88cbe"
        self.assertEqual(bytes.fromhex(expected), hello)

    def test_reading_a_report(self):
        message = wire.Message(bytes.fromhex("0909000000000000001003220708b4883d10e05d"))
        self.assertEqual((9, 3, 1000500, 12000), (message[1], message[2], message.child(4)[1], message.child(4)[2]))
