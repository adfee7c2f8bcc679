"""Clips whose pictures carry their number and tier as a bar code, and a head-end that sends them."""
import socket
import struct
import subprocess
import threading
import time
from collections.abc import Sequence
from pathlib import Path

from network import HEAD_END, tier_group

FPS = 25
NUMBER_BITS, BARS = 14, 16
DATAGRAM_BYTES = 1316
UDP_SEGMENT = 103


def encode(file: Path, rung: int, kbps: int, size: str, seconds: int, sound: str = "mp2") -> Path:
    """H.264 with B-frames and sound, at a constant rate, with key frames 2 s apart. The last two bars are the rung."""
    lit = [f"mod(floor(n/{1 << bar}),2)" for bar in range(NUMBER_BITS)] + [str(1 - rung), str(rung)]
    bars = "".join(f",drawbox=x=iw*{bar}/{BARS}:w=iw/{BARS}:h=ih/4:c=white:t=fill:enable='{test}'" for bar, test in enumerate(lit))
    rate = f"{kbps * 0.9 - 130:.0f}k"
    subprocess.run(["ffmpeg", "-nostdin", "-y", "-v", "error", "-f", "lavfi", "-i",
                    f"testsrc2={size}:r={FPS},noise=alls=20:allf=t,drawbox=h=ih/4:c=black:t=fill{bars}",
                    *f"-f lavfi -i sine=440:r=48000 -t {seconds} -c:v libx264 -preset superfast -g 50 -sc_threshold 0 -bf 2"
                    f" -x264-params nal-hrd=cbr -b:v {rate} -maxrate {rate} -bufsize {kbps // 3}k -c:a {sound} -b:a 64k"
                    f" -muxrate {kbps * 0.97:.0f}k -f mpegts".split(), str(file)], check=True)
    return file


def checksums(text: str) -> list[str]:
    """Of each picture, in what ffmpeg's format framecrc has written."""
    return [line.split(",")[5].strip() for line in text.splitlines()[:-1] if not line.startswith("#")]


def clean_checksums(clip: Path) -> list[str]:
    return checksums(subprocess.check_output(
        ["ffmpeg", "-nostdin", "-v", "error", "-i", str(clip), "-an", "-f", "framecrc", "-"], text=True))


def picture_numbers(clips: Sequence[Path]) -> dict[str, int]:
    """By checksum."""
    return {checksum: number for clip in clips for number, checksum in enumerate(clean_checksums(clip))}


def whole_pictures(stream: bytes, numbers: dict[str, int]) -> list[int]:
    """The numbers of those that ffmpeg decodes from it without a flaw."""
    decoded = subprocess.run("ffmpeg -v quiet -threads 1 -i - -an -fps_mode passthrough -autoscale 0 -f framecrc -".split(),
                             input=stream, capture_output=True)
    return sorted({numbers[each] for each in checksums(decoded.stdout.decode())[:-3] if each in numbers})


def in_rtp(datagrams: memoryview, first_number: int, ticks: int) -> bytes:
    return b"".join(struct.pack("!HHII", 0x8021, number & 0xFFFF, ticks, 1) + datagrams[at:at + DATAGRAM_BYTES]
                    for number, at in enumerate(range(0, len(datagrams), DATAGRAM_BYTES), first_number))


def head_end_socket() -> socket.socket:
    sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    sender.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton(HEAD_END))
    sender.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_LOOP, 0)
    return sender


def broadcast(clips: Sequence[tuple[Path, int]], channels: int, rtp: bool = False) -> None:
    """Sends each clip at its rate in kbit/s on every channel, until the clips end. Channels' key frames are out of step."""
    sender = head_end_socket()
    sender.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, DATAGRAM_BYTES + 12 * rtp)
    streams = [(memoryview(file.read_bytes()), kbps * 0.97 * 125 / DATAGRAM_BYTES) for file, kbps in clips]
    feeds = [((tier_group(channel, rung), 5004), stream, per_s, 2 * (channel - 1) / channels)
             for rung, (stream, per_s) in enumerate(streams) for channel in range(1, channels + 1)]

    def send() -> None:
        start, before = time.monotonic(), 0.0
        while before * streams[0][1] * DATAGRAM_BYTES < len(streams[0][0]):
            time.sleep(0.002)
            now = min(time.monotonic() - start, before + 0.04)
            for address, stream, per_s, ahead_s in feeds:
                first = int((before + ahead_s) * per_s)
                due = stream[first * DATAGRAM_BYTES:int((now + ahead_s) * per_s) * DATAGRAM_BYTES]
                if due:
                    sender.sendto(in_rtp(due, first, int(now * 90_000)) if rtp else due, address)
            before = now

    threading.Thread(target=send, daemon=True).start()
