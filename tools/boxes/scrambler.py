"""A head-end's scrambler: DVB-CSA from libdvbcsa, with two known keys that take turns, and the tables of an access system."""
import ctypes
from collections.abc import Callable
from pathlib import Path

EVEN_KEY, ODD_KEY = "1122336644556600", "a1b2c316d4e5f6af"
PACKET_BYTES = 188
MAP_PID, TRACK_PIDS, NULL_PID = 0x1000, (0x100, 0x101), 0x1FFF
CAT_PID, EMM_PID, ECM_PID = 1, 0x40, 0x41
PERIOD_TICKS = 5 * 90_000
TABLES_EVERY_TICKS = 18_000


def pid_of(packet: bytes | bytearray | memoryview) -> int:
    return (packet[1] & 0x1F) << 8 | packet[2]


def payload_of(packet: bytes | bytearray | memoryview) -> int:
    """Where it starts."""
    return PACKET_BYTES if not packet[3] & 0x10 else 5 + packet[4] if packet[3] & 0x20 else 4


def sealed(section: bytes) -> bytes:
    """With its length and checksum."""
    section = section[:1] + (0xB000 | len(section) + 1).to_bytes(2, "big") + section[3:]
    crc = 0xFFFFFFFF
    for byte in section:
        crc ^= byte << 24
        for _ in range(8):
            crc = crc << 1 ^ (0x104C11DB7 if crc >> 31 else 0)
    return section + crc.to_bytes(4, "big")


def access_descriptor(pid: int) -> bytes:
    return bytes.fromhex("0904 4ae0") + (0xE000 | pid).to_bytes(2, "big")


def messages(odd: bool) -> dict[int, bytes]:
    """By PID. Only the CAT is real."""
    return {ECM_PID: bytes([0x80 | odd, 0x70, 3]) + b"ECM", EMM_PID: b"\x82\x70\x03EMM",
            CAT_PID: sealed(bytes.fromhex("01 0000 ffff c1 0000") + access_descriptor(EMM_PID))}


def cipher(direction: str) -> Callable[[memoryview, int], None]:
    """What will `encrypt` or `decrypt` a packet's payload in place, with the even key for 0 and the odd one for 1."""
    csa = ctypes.CDLL("libdvbcsa.so.1")
    csa.dvbcsa_key_alloc.restype = ctypes.c_void_p
    keys = [ctypes.c_void_p(csa.dvbcsa_key_alloc()) for _ in range(2)]
    for key, text in zip(keys, (EVEN_KEY, ODD_KEY)):
        csa.dvbcsa_key_set(bytes.fromhex(text), key)

    def apply(packet: memoryview, odd: int) -> None:
        payload = packet[payload_of(packet):]
        getattr(csa, f"dvbcsa_{direction}")(keys[odd], (ctypes.c_char * len(payload)).from_buffer(payload), len(payload))

    return apply


def descramble(scrambled: bytes) -> bytes:
    decrypt, stream = cipher("decrypt"), bytearray(scrambled)
    for at in range(0, len(stream), PACKET_BYTES):
        packet = memoryview(stream)[at:at + PACKET_BYTES]
        if packet[3] & 0x80:
            decrypt(packet, packet[3] >> 6 & 1)
            packet[3] &= 0x3F
    return bytes(stream)


def scramble(clip: Path) -> Path:
    """The clip must be of `video.encode`. The tables take the place of its padding."""
    encrypt = cipher("encrypt")
    stream = bytearray(clip.read_bytes())
    due: dict[int, bytes] = {}
    clock, tables_at, tables, new_map = 0, 0, 0, b""
    for at in range(0, len(stream), PACKET_BYTES):
        packet = memoryview(stream)[at:at + PACKET_BYTES]
        if packet[3] & 0x20 and packet[4] > 6 and packet[5] & 0x10:
            clock = int.from_bytes(packet[6:11], "big") >> 7
        odd, start = clock // PERIOD_TICKS % 2, payload_of(packet)
        if clock >= tables_at and not due:
            due, tables_at, tables = messages(bool(odd)), clock + TABLES_EVERY_TICKS, tables + 1
        if pid_of(packet) in TRACK_PIDS and start < PACKET_BYTES:
            encrypt(packet, odd)
            packet[3] |= 0x80 | odd << 6
        elif pid_of(packet) == MAP_PID:
            old = bytes(packet[5:4 + packet[7]])
            new_map = new_map or sealed(old[:10] + b"\xf0\x06" + access_descriptor(ECM_PID) + old[12:])
            packet[5:] = new_map.ljust(PACKET_BYTES - 5, b"\xff")
        elif pid_of(packet) == NULL_PID and due:
            pid, section = due.popitem()
            packet[:] = (bytes([0x47, 0x40, pid, 0x10 | tables % 16, 0]) + section).ljust(PACKET_BYTES, b"\xff")
    scrambled = clip.with_suffix(".csa")
    scrambled.write_bytes(stream)
    return scrambled
