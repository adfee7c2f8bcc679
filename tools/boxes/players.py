"""Unmodified players on a line, and what each of them shows."""
import subprocess
import threading
import time
from itertools import pairwise
from pathlib import Path
from typing import IO, NamedTuple

from network import host_of
from video import BARS, NUMBER_BITS

KINDS = ("ffmpeg", "gstreamer", "vlc")
SLATE, GARBLED = -1, 2
QUEUE = "queue max-size-time=0 max-size-buffers=0"


class Picture(NamedTuple):
    at_s: float
    rung: int
    number: int


def command_of(kind: str, line: int, group: str, port: int) -> str:
    """Each writes what it shows to its standard output, as YUV4MPEG2. ffmpeg would probe for 5 s, and VLC refuses to run as root."""
    if kind == "ffmpeg":
        each = "-an -fps_mode passthrough -flush_packets 1"
        return (f"ffmpeg -nostdin -y -v warning -threads 1 -scan_all_pmts 0 -fpsprobesize 0 -i udp://{group}:{port}?localaddr={host_of(line)}"
                f" {each} -s 160x90 -f yuv4mpegpipe - {each} -autoscale 0 -f framecrc line{line}.crc")
    if kind == "gstreamer":
        return (f"gst-launch-1.0 -q udpsrc uri=udp://{group}:{port} multicast-iface=tv{line} ! tsdemux name=d"
                f" d. ! {QUEUE} ! h264parse ! avdec_h264 max-threads=1 ! videoscale add-borders=false ! videoconvert"
                f" ! video/x-raw,format=GRAY8,width=160,height=90 ! fdsink sync=true d. ! {QUEUE} ! mpegaudioparse ! fakesink sync=true")
    return (f"unshare --map-user=1000 cvlc --no-dbus --ignore-config --no-osd --avcodec-hw=none --aout=adummy --vout=yuv"
            f" --yuv-yuv4mpeg2 --yuv-file=/dev/stdout --miface=tv{line} udp://@{group}:{port}")


class Player:
    def __init__(self, kind: str, line: int, group: str, port: int, folder: Path) -> None:
        self.kind, self.line = kind, line
        self.shown: list[Picture] = []
        self.started_s = time.monotonic()
        with (folder / f"{kind}-{line}.log").open("wb") as log:
            self.process = subprocess.Popen(command_of(kind, line, group, port).split(), cwd=folder, stdout=subprocess.PIPE, stderr=log)
        threading.Thread(target=self.watch, args=[self.process.stdout], daemon=True).start()

    def watch(self, screen: IO[bytes]) -> None:
        width, height, last = 160, 90, b""
        while True:
            if self.kind == "gstreamer":
                size = width * height
            else:
                words = screen.readline().split()
                if words and words[0] == b"YUV4MPEG2":
                    width, height = int(words[1][1:]), int(words[2][1:])
                    continue
                size = width * height * 3 // 2
            pixels = screen.read(size)
            if len(pixels) < size:
                return
            code = sum(1 << bar for bar in range(BARS) if pixels[height // 8 * width + (2 * bar + 1) * width // (2 * BARS)] > 128)
            picture = Picture(time.monotonic(), (code >> NUMBER_BITS) - 1, code % (1 << NUMBER_BITS))
            if pixels != last or picture.rung == SLATE:  # VLC shows a still again and again
                self.shown.append(picture)
            last = pixels

    def shows(self, rung: int, since_s: float = 0, pictures: int = 10) -> bool:
        latest = self.shown[-pictures:]
        return len(latest) == pictures and all(each.rung == rung and each.at_s > since_s for each in latest)

    def harm(self, since_s: float) -> tuple[int, float]:
        """How many of the programme's pictures it has left out since then, and its longest still in seconds."""
        shown = [each for each in self.shown if each.rung in (0, 1)]
        steps = [(a, b) for a, b in pairwise(shown) if b.at_s > since_s]
        numbers = {each.number for step in steps for each in step}
        missed = set(range(steps[0][0].number, steps[-1][1].number)) - numbers
        return len(missed), round(max(b.at_s - a.at_s for a, b in steps), 2)

    def stop(self) -> None:
        self.process.kill()
        self.process.wait()
