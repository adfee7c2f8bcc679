"""Just enough protobuf, SipHash-2-4 and datagram framing, from docs/viewer-protocol.md."""

import base64
import struct

MASK = (1 << 64) - 1
HEADER = struct.Struct(">BIQ")
FROM_VIEWER, FROM_AGENT = 0x11, 0x12


def varint(value):
    out = bytearray()
    while value > 127:
        out.append(value & 127 | 128)
        value >>= 7
    out.append(value)
    return bytes(out)


def number(field, value):
    return varint(field << 3) + varint(value) if value else b""


def fixed64(field, value):
    return varint(field << 3 | 1) + value.to_bytes(8, "little")


def nested(field, body):
    return varint(field << 3 | 2) + varint(len(body)) + body


def read_varint(data, at):
    value = shift = 0
    while True:
        byte = data[at]
        at += 1
        value |= (byte & 127) << shift
        if byte < 128:
            return value, at
        shift += 7


def packed(data):
    values, at = [], 0
    while at < len(data):
        value, at = read_varint(data, at)
        values.append(value)
    return values


class Message:
    """A decoded message: message[n] is field n's last value or 0, and all(n) lists its values."""

    def __init__(self, data):
        self._fields = {}
        at = 0
        while at < len(data):
            key, at = read_varint(data, at)
            if key & 7 == 0:
                value, at = read_varint(data, at)
            elif key & 7 == 2:
                size, at = read_varint(data, at)
                value, at = data[at : at + size], at + size
            else:
                size = {1: 8, 5: 4}[key & 7]
                value, at = int.from_bytes(data[at : at + size], "little"), at + size
            self._fields.setdefault(key >> 3, []).append(value)

    def __getitem__(self, field):
        return self._fields.get(field, (0,))[-1]

    def all(self, field):
        return self._fields.get(field, [])

    def child(self, field):
        return Message(self[field]) if field in self._fields else None


def _rounds(count, a, b, c, d):
    for _ in range(count):
        a = (a + b) & MASK
        b = (b << 13 & MASK | b >> 51) ^ a
        a = a << 32 & MASK | a >> 32
        c = (c + d) & MASK
        d = (d << 16 & MASK | d >> 48) ^ c
        a = (a + d) & MASK
        d = (d << 21 & MASK | d >> 43) ^ a
        c = (c + b) & MASK
        b = (b << 17 & MASK | b >> 47) ^ c
        c = c << 32 & MASK | c >> 32
    return a, b, c, d


def siphash(key, data):
    k0, k1 = struct.unpack("<QQ", key)
    a, b = k0 ^ 0x736F6D6570736575, k1 ^ 0x646F72616E646F6D
    c, d = k0 ^ 0x6C7967656E657261, k1 ^ 0x7465646279746573
    padded = data + bytes(7 - len(data) % 8) + bytes([len(data) & 255])
    for (word,) in struct.iter_unpack("<Q", padded):
        a, b, c, d = _rounds(2, a, b, c, d ^ word)
        a ^= word
    a, b, c, d = _rounds(4, a, b, c ^ 255, d)
    return (a ^ b ^ c ^ d).to_bytes(8, "little")


def open_ticket(text):
    """Returns a ticket's claims and its secret."""
    return [base64.urlsafe_b64decode(part + "==") for part in text.split(".")[1:]]


def seal(site, viewer, body, secret):
    data = HEADER.pack(FROM_VIEWER, site, viewer) + body
    return data + siphash(secret, data)
