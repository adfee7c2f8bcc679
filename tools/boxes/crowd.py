#!/usr/bin/env python3
"""A relay sends to more boxes than one thread serves, while ffmpeg and VLC watch among them, and so does the relay that takes over.

It fails unless all boxes have the head-end's pictures at once, byte for byte, and several threads have sent them. The streams are
thin, and it judges no times. `measure.py load` measures the speed. It needs two cores, and no root.
"""
import argparse
import resource
import socket
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from network import Site, await_that, box_group, box_port, enter_own_network, join
from players import box_player
from scrambler import PACKET_BYTES, TRACK_PIDS, payload_of, pid_of
from video import broadcast, encode, picture_numbers

KBPS = 300
PLAYERS = ("ffmpeg", "vlc")
# Over a thousand streams, as at a large site, which the relay sends in longer turns.
LINES, SCREENS, CHANNELS = 128, 8, 16
PICTURES = 60  # more than lie between two key frames


def pictures_of(stream: bytes) -> list[bytes]:
    """Those that begin and end in it, without their timestamps."""
    frames: list[list[bytes]] = [[]]
    for packet in (stream[at:at + PACKET_BYTES] for at in range(0, len(stream), PACKET_BYTES)):
        if pid_of(packet) == TRACK_PIDS[0]:
            payload = packet[payload_of(packet):]
            if packet[1] & 0x40:
                frames.append([])
                payload = payload[9 + payload[8]:]
            frames[-1].append(payload)
    return [b"".join(frame) for frame in frames[1:-1]]


def waiting_at(box: socket.socket) -> bytes:
    datagrams = []
    with suppress(BlockingIOError):
        while True:
            datagrams.append(box.recv(2000))
    return b"".join(datagrams)


def helpers_at_work(pid: int) -> int:
    count = 0
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):  # it has ended
            fields = (thread / "stat").read_text().split()
            count += fields[1].startswith("(send-") and int(fields[13]) + int(fields[14]) > 0
    return count


def tell(folder: Path) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    site = Site(folder, len(PLAYERS) + LINES)
    site.write_ports(screens=SCREENS)
    with ThreadPoolExecutor() as pool:
        encoding = pool.submit(encode, folder / "0.ts", 0, KBPS, "160x90", 420)
        site.start(len(PLAYERS) + CHANNELS, [KBPS], relays=1)
    clip = encoding.result()
    sent, numbers = pictures_of(clip.read_bytes()), picture_numbers([clip])
    order = {picture: number for number, picture in enumerate(sent)}
    broadcast([(clip, KBPS)], len(PLAYERS) + CHANNELS)
    # All share one network stack, so each player has a channel of its own, or it would get the others' datagrams too.
    players = [box_player(kind, line, box_group(line), box_port(line), folder) for line, kind in enumerate(PLAYERS, 1)]
    boxes = []
    for screen in range(SCREENS):
        for line in range(len(PLAYERS) + 1, site.plain):
            channel = len(PLAYERS) + 1 + (line + screen) % CHANNELS
            boxes.append(join(line, box_group(channel), box_port(channel)))
            boxes[-1].setblocking(False)
            time.sleep(0.002)

    def is_whole(stream: bytes) -> bool:
        got = pictures_of(stream)
        first = order.get(got[0]) if len(got) >= PICTURES else None
        return first is not None and got == sent[first:first + len(got)]

    def all_are_whole() -> bool:
        for box in boxes:
            waiting_at(box)
        since_s, before = time.monotonic(), len(players[0].decoded(numbers))
        streams = [b""] * len(boxes)
        for pictures in range(PICTURES // 2, 2 * PICTURES, PICTURES // 2):  # in steps, since a socket may hold little
            await_that("the players show pictures", lambda: all(each.shows(0, since_s, pictures) for each in players))
            streams = [stream + waiting_at(box) for stream, box in zip(streams, boxes)]
        decoded = players[0].decoded(numbers)[before:]
        broken = sum(not is_whole(each) for each in streams)
        print(f"{broken} of {len(boxes)} boxes lacked something, and ffmpeg had {decoded.count(-1)} of {len(decoded)} pictures with a flaw.")
        return not broken and decoded == list(range(decoded[0], decoded[0] + len(decoded)))

    def scene(relay: str, name: str) -> None:
        await_that(f"all boxes have whole streams {name}", all_are_whole, 180)
        await_that(f"several threads send {name}", lambda: helpers_at_work(site.nodes[relay].pid))
        print(f"{1 + helpers_at_work(site.nodes[relay].pid)} threads send, and all boxes have whole streams {name}.")

    scene("relay-0", "at first")
    site.start_standby()
    since_s = time.monotonic()
    site.nodes["relay-0"].kill()
    await_that("the standby serves", lambda: "Serves the boxes" in site.log_of("relay-1"))
    scene("relay-1", "under the next relay")
    print("In the takeover", "; ".join(f"{each.kind} lost %d pictures, longest still %.2f s" % each.harm(since_s) for each in players))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--folder", type=Path, help="an empty one, in which the logs are kept")
    options = parser.parse_args()
    enter_own_network()
    with tempfile.TemporaryDirectory() as temporary:
        tell(options.folder or Path(temporary))


if __name__ == "__main__":
    main()
