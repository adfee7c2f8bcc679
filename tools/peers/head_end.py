"""Sends the video live, as evenly paced multicast or as HLS.

head_end.py FOLDER START multicast CHANNELS | head_end.py FOLDER START hls SEGMENT_S
"""

import contextlib
import heapq
import socket
import sys
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from network import HEAD_END
from video import MUX_SHARE, TIERS, Video

GROUP_PORT = 5004
DATAGRAM_BYTES = 1316
LISTED_SEGMENTS = 30


def group(channel: int, kbps: int) -> str:
    return f"239.7.{channel}.{list(TIERS).index(kbps) + 1}"


def send_groups(video: Video, start: float, channels: int) -> None:
    sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    sender.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton(HEAD_END))
    # What waits in a shaper's queue still counts against the socket that sent it.
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4 << 20)
    streams = {kbps: video.stream(kbps).read_bytes() for kbps in TIERS}
    due = [(start, kbps, 0) for kbps in TIERS]
    while due:
        at, kbps, sent = heapq.heappop(due)
        time.sleep(max(0, at - time.time()))
        for channel in range(1, channels + 1):
            sender.sendto(streams[kbps][sent : sent + DATAGRAM_BYTES], (group(channel, kbps), GROUP_PORT))
        sent += DATAGRAM_BYTES
        if sent < len(streams[kbps]):
            heapq.heappush(due, (start + sent / (kbps * MUX_SHARE * 125), kbps, sent))


def serve_hls(video: Video, start: float, segment_s: int) -> None:
    """A segment is listed at the moment that its last frame has been made."""
    variants = "#EXTM3U\n#EXT-X-INDEPENDENT-SEGMENTS\n"
    for kbps, height in TIERS.items():
        peak = max(each.stat().st_size for each in video.segments(kbps, segment_s).glob("*.m4s")) * 8 // segment_s
        variants += f"#EXT-X-STREAM-INF:BANDWIDTH={peak},RESOLUTION={height * 16 // 9}x{height}\n{kbps}/live.m3u8\n"

    def playlist() -> str:
        made = int((time.time() - start) / segment_s)
        first = max(0, made - LISTED_SEGMENTS)
        return (
            f"#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:{segment_s}\n#EXT-X-MEDIA-SEQUENCE:{first}\n"
            '#EXT-X-MAP:URI="init.mp4"\n'
            + "".join(f"#EXTINF:{segment_s},\n{each}.m4s\n" for each in range(first, made))
        )

    def content(path: str) -> bytes:
        if path.endswith(".m3u8"):
            return (playlist() if path.endswith("/live.m3u8") else variants).encode()
        _, tier, name = path.split("/")
        return (video.segments(int(tier), segment_s) / name).read_bytes()

    class Origin(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def do_GET(self) -> None:
            body = content(self.path)
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.send_header("Access-Control-Allow-Origin", "*")
            self.send_header("Cache-Control", "no-store")
            with contextlib.suppress(ConnectionError):  # a player gives up a segment that comes too slowly
                self.end_headers()
                self.wfile.write(body)

    ThreadingHTTPServer((HEAD_END, 80), Origin).serve_forever()


if __name__ == "__main__":
    play = {"multicast": send_groups, "hls": serve_hls}[sys.argv[3]]
    play(Video(Path(sys.argv[1])), float(sys.argv[2]), int(sys.argv[4]))
