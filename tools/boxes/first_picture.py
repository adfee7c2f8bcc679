#!/usr/bin/env python3
"""ffmpeg, as a box, changes to channels that its site does not carry, and starts from key frames that a relay upstream has kept.

Prints the times from its join to a whole key frame on the line, and to its first picture. It fails if no change starts early and
plays on whole, or if a site without room fetches anything, and judges no times. It needs no root.
"""
import argparse
import socket
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle
from pathlib import Path
from queue import SimpleQueue
from statistics import mean
from typing import NamedTuple

from network import Site, await_that, box_group, box_port, enter_own_network, join, overhear, tier_group
from players import box_player
from video import broadcast, encode, picture_numbers

CHANNELS = 4
SERVER_PORTS = (7701, 7702)
ONE_WAY_S = 0.005


class SlowPath:
    """Passes TCP on to a port, with a round trip of 10 ms, and counts what comes back."""

    def __init__(self, port: int) -> None:
        self.port, self.returned_bytes = port + 100, 0
        threading.Thread(target=self.accept, args=[socket.create_server(("127.0.0.1", self.port)), port], daemon=True).start()

    def accept(self, listener: socket.socket, port: int) -> None:
        while True:
            near, far = listener.accept()[0], socket.socket()
            if far.connect_ex(("127.0.0.1", port)):
                near.close()
                continue
            for source, sink in ((near, far), (far, near)):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                under_way: SimpleQueue[tuple[float, bytes]] = SimpleQueue()
                threading.Thread(target=self.take, args=[source, under_way, source is far], daemon=True).start()
                threading.Thread(target=self.deliver, args=[sink, under_way], daemon=True).start()

    def take(self, source: socket.socket, under_way: "SimpleQueue[tuple[float, bytes]]", returns: bool) -> None:
        data, passed = b" ", 0
        while data:
            try:
                data = source.recv(1 << 16)
            except OSError:
                data = b""
            passed += len(data)
            self.returned_bytes += len(data) * (returns and passed > 16_000 and len(data) > 1000)  # not handshakes or greetings
            under_way.put((time.monotonic() + ONE_WAY_S, data))

    @staticmethod
    def deliver(sink: socket.socket, under_way: "SimpleQueue[tuple[float, bytes]]") -> None:
        try:
            while (next_up := under_way.get())[1]:
                time.sleep(max(0, next_up[0] - time.monotonic()))
                sink.sendall(next_up[1])
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass  # that end has gone too


def picture_starts(datagram: bytes) -> Iterator[tuple[bool, bytes]]:
    """Whether each is a key frame, and its timestamp."""
    for packet in (datagram[at:at + 188] for at in range(0, len(datagram), 188)):
        payload = 5 + packet[4] if packet[3] & 0x20 else 4
        if packet[1] & 0x40 and packet[payload:payload + 4] == b"\0\0\1\xe0":
            yield payload > 5 and packet[5] & 0x40 > 0, packet[payload + 9:payload + 14]


class Clip(NamedTuple):
    stamps: list[bytes]  # of its pictures, in the order in which they are sent
    numbers: dict[str, int]


class Change(NamedTuple):
    key_frame_s: float
    picture_s: float
    early: bool  # its first picture had been sent before the player started
    decoded: list[int]


def has_joined(group: str) -> bool:
    return socket.inet_aton(group)[::-1].hex().upper() in Path("/proc/net/igmp").read_text()


def change(site: Site, channel: int, clip: Clip, wait_s: float, pictures: int = 1) -> Change:
    """The player starts this long after a key frame has been sent."""
    with join(site.plain, tier_group(channel, 0), 5004) as witness:
        sent = next(stamp for _ in iter(int, 1) for key, stamp in picture_starts(witness.recv(2000)) if key)
    time.sleep(wait_s)
    with overhear(1, box_group(channel), box_port(channel)) as line:
        player = box_player("ffmpeg", 1, box_group(channel), box_port(channel), site.folder)
        await_that("the player joins", lambda: has_joined(box_group(channel)), every_s=0.001)
        joined_s, starts = time.monotonic(), 0
        while starts < 2:
            starts += len(list(picture_starts(line.recv(2000))))
        key_frame_s = time.monotonic() - joined_s
    await_that("the player shows pictures", lambda: len(player.shown) >= pictures)
    player.stop()
    first = player.shown[0]
    return Change(key_frame_s, first.at_s - joined_s, (first.rung, first.number) == (0, clip.stamps.index(sent)), player.decoded(clip.numbers))


def tell(folder: Path, kbps: int, size: str, rounds: int) -> None:
    site = Site(folder, 1)
    site.write_ports()
    paths = [SlowPath(port) for port in SERVER_PORTS]
    site.relay_flags += "".join(f" --key-frames-from 127.0.0.1:{path.port}" for path in paths)
    with ThreadPoolExecutor() as pool:
        encoding = pool.submit(encode, folder / "0.ts", 0, kbps, size, 240 + 10 * rounds)
        site.start(CHANNELS, [kbps], relays=1)
        for port in SERVER_PORTS:
            site.spawn(f"server-{port}", f"relay --keys keys/relay --uplink tv{site.plain} --serve-key-frames 127.0.0.1:{port}")
            await_that("the server is ready", lambda: "relay ready" in site.log_of(f"server-{port}"))
    clip = Clip([stamp for _, stamp in picture_starts(encoding.result().read_bytes())], picture_numbers([encoding.result()]))
    broadcast([(encoding.result(), kbps)], CHANNELS)
    channels = cycle(range(1, CHANNELS + 1))

    def carries_nothing() -> bool:
        return bool(site.ask_patiently("site 0")["summary"]["committed_kbps"] == 0)

    def starts_early_and_whole(channel: int) -> bool:
        """A hundred pictures reach past where the fetch has met the multicast."""
        await_that("the site carries nothing", carries_nothing)
        seen = change(site, channel, clip, 0.3, 100)
        return seen.early and len(seen.decoded) > 90 and seen.decoded == list(range(seen.decoded[0], seen.decoded[0] + len(seen.decoded)))

    def scene(name: str) -> None:
        await_that(f"a change starts early and plays on whole {name}", lambda: starts_early_and_whole(1), 90)
        print(f"ffmpeg starts from a key frame that was sent before it joined, and shows every picture, {name}.")

    def measure(name: str) -> None:
        changes = [change(site, next(channels), clip, 2 * number / rounds) for number in range(rounds)]
        for what, times in (("a whole key frame", [each.key_frame_s for each in changes]), ("ffmpeg's picture", [each.picture_s for each in changes])):
            if times:
                print(f"{name}, {what}: mean {mean(times):.2f} s, {min(times):.2f} to {max(times):.2f}, of {rounds} changes")

    for _ in range(CHANNELS if rounds else 1):
        change(site, next(channels), clip, 0)  # a server joins a tier when it is first asked for
    scene("at first")
    measure("With a relay upstream")
    site.start_standby()
    site.nodes["relay-0"].kill()
    site.nodes[f"server-{SERVER_PORTS[paths.index(max(paths, key=lambda path: path.returned_bytes))]}"].kill()
    scene("after the death of the site's relay and of the server that it used")

    site.run(f"budget 0 {3 * kbps / 1000}")
    await_that("the site carries nothing", carries_nothing)
    before = sum(path.returned_bytes for path in paths)
    change(site, 1, clip, 0.3)
    measure("Without room")
    if sum(path.returned_bytes for path in paths) != before:
        raise SystemExit("FAILED: a site without room has fetched a key frame")
    print("A site without room fetches nothing.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--kbps", type=int, default=500)
    parser.add_argument("--size", default="320x180", help="of the picture")
    parser.add_argument("--rounds", type=int, default=0, help="how many changes are timed, with room and without")
    parser.add_argument("--folder", type=Path, help="an empty one, in which the logs are kept")
    options = parser.parse_args()
    enter_own_network()
    with tempfile.TemporaryDirectory() as temporary:
        tell(options.folder or Path(temporary), options.kbps, options.size, options.rounds)


if __name__ == "__main__":
    main()
