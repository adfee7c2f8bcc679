"""A switch that serves IF-MIB by SNMPv2c."""
import bisect
import socket
import time

from rig.script import background, now

ADDRESS = "127.0.0.1", 1161
MIB = 1, 3, 6, 1, 2, 1
UP_TIME, IF_NUMBER = (*MIB, 1, 3, 0), (*MIB, 2, 1, 0)
SPEED, STATUS, NAME, HIGH_SPEED = (*MIB, 2, 2, 1, 5), (*MIB, 2, 2, 1, 8), (*MIB, 31, 1, 1, 1, 1), (*MIB, 31, 1, 1, 1, 15)
INTEGER, STRING, OID, SEQUENCE, GAUGE, TICKS, GET, RESPONSE, GET_BULK = 2, 4, 6, 0x30, 0x42, 0x43, 0xA0, 0xA2, 0xA5
NO_SUCH_INSTANCE, END_OF_MIB = b"\x81\0", b"\x82\0"

Oid = tuple[int, ...]


class Switch:
    def __init__(self, names: dict[int, str], seconds_per_value: float) -> None:
        """`names` has its interfaces by ifIndex. All are up, at 1 Gbit/s."""
        self._seconds_per_value, self._booted = seconds_per_value, now() - 86400
        self._cells: dict[Oid, bytes] = {UP_TIME: b"", IF_NUMBER: _number(INTEGER, len(names))}
        for index, name in names.items():
            self._cells |= {(*NAME, index): _item(STRING, name.encode()), (*SPEED, index): _number(GAUGE, 10**9),
                            (*HIGH_SPEED, index): _number(GAUGE, 1000)}
            self.set_up(index, True)
        self._order = sorted(self._cells)
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.bind(ADDRESS)
        background(self._serve)

    def set_up(self, index: int, up: bool) -> None:
        self._cells[(*STATUS, index)] = _number(INTEGER, 1 if up else 2)

    def _serve(self) -> None:
        while True:
            data, asker = self._socket.recvfrom(65535)
            self._cells[UP_TIME] = _number(TICKS, int((now() - self._booted) * 100))
            _, (_, community), (kind, request) = _items(_items(data)[0][1])
            (_, request_id), _, (_, repeats), (_, bindings) = _items(request)
            count = int.from_bytes(repeats, "big") if kind == GET_BULK else 1
            values = [value for _, binding in _items(bindings) for value in self._read(kind, _parse(_items(binding)[0][1]), count)]
            time.sleep(self._seconds_per_value * len(values))
            listed = b"".join(_item(SEQUENCE, _name(oid) + value) for oid, value in values)
            answer = _item(RESPONSE, _item(INTEGER, request_id) + _number(INTEGER, 0) * 2 + _item(SEQUENCE, listed))
            self._socket.sendto(_item(SEQUENCE, _number(INTEGER, 1) + _item(STRING, community) + answer), asker)

    def _read(self, kind: int, oid: Oid, count: int) -> list[tuple[Oid, bytes]]:
        if kind == GET:
            return [(oid, self._cells.get(oid, NO_SUCH_INSTANCE))]
        at = bisect.bisect_right(self._order, oid)
        return [(each, self._cells[each]) for each in self._order[at:at + count]] or [(oid, END_OF_MIB)]


def _item(tag: int, body: bytes) -> bytes:
    return bytes([tag]) + (bytes([len(body)]) if len(body) < 128 else b"\x82" + len(body).to_bytes(2, "big")) + body


def _items(data: bytes) -> list[tuple[int, bytes]]:
    found = []
    while data:
        at = 2 + max(0, data[1] - 128)
        size = data[1] if data[1] < 128 else int.from_bytes(data[2:at], "big")
        found.append((data[0], data[at:at + size]))
        data = data[at + size:]
    return found


def _number(tag: int, value: int) -> bytes:
    return _item(tag, value.to_bytes(value.bit_length() // 8 + 1, "big"))


def _name(oid: Oid) -> bytes:
    body = [43]  # 1.3
    for part in oid[2:]:
        body += [part >> shift & 127 | (128 if shift else 0) for shift in range(max(0, part.bit_length() - 1) // 7 * 7, -1, -7)]
    return _item(OID, bytes(body))


def _parse(body: bytes) -> Oid:
    parts, part = [1, 3], 0
    for byte in body[1:]:
        part = part << 7 | byte & 127
        if byte < 128:
            parts, part = [*parts, part], 0
    return tuple(parts)
