"""Unmodified players on a line, and what each of them shows."""
import os
import re
import signal
import subprocess
import tempfile
import threading
import time
from itertools import pairwise
from pathlib import Path
from typing import IO, NamedTuple

from network import host_of
from video import BARS, NUMBER_BITS, checksums

KINDS = ("ffmpeg", "gstreamer", "vlc")
SLATE, GARBLED = -1, 2
QUEUE = "queue max-size-time=0 max-size-buffers=0"

# Both write YUV4MPEG2. ffmpeg would probe for 5 s, and VLC refuses to run as root.
FFMPEG = "ffmpeg -nostdin -y -v warning -threads 1 -fpsprobesize 0"
EVERY_PICTURE = "-an -fps_mode passthrough -flush_packets 1"
FFMPEG_SCREEN = f"{EVERY_PICTURE} -s 160x90 -f yuv4mpegpipe -"
VLC = ("unshare --map-user=1000 cvlc --no-dbus --ignore-config --no-osd --avcodec-hw=none --aout=adummy --vout=yuv"
       " --yuv-yuv4mpeg2 --yuv-file=/dev/stdout")


class Picture(NamedTuple):
    at_s: float
    rung: int
    number: int


def picture_now(code: int) -> Picture:
    return Picture(time.monotonic(), (code >> NUMBER_BITS) - 1, code % (1 << NUMBER_BITS))


def box_player(kind: str, line: int, group: str, port: int, folder: Path, enter: str = "") -> "Player":
    """Each writes what it shows to its standard output."""
    commands = {
        "ffmpeg": f"{FFMPEG} -scan_all_pmts 0 -i udp://{group}:{port}?localaddr={host_of(line)} {FFMPEG_SCREEN}"
                  f" {EVERY_PICTURE} -autoscale 0 -f framecrc line{line}.crc",
        "gstreamer": f"gst-launch-1.0 -q udpsrc uri=udp://{group}:{port} multicast-iface=tv{line} ! tsdemux name=d"
                     f" d. ! {QUEUE} ! h264parse ! avdec_h264 max-threads=1 ! videoscale add-borders=false ! videoconvert"
                     f" ! video/x-raw,format=GRAY8,width=160,height=90 ! fdsink sync=true d. ! {QUEUE} ! mpegaudioparse ! fakesink sync=true",
        "vlc": f"{VLC} --miface=tv{line} udp://@{group}:{port}"}
    return Player(kind, enter + commands[kind], folder / f"{kind}-{line}.log", folder / f"line{line}.crc" if kind == "ffmpeg" else None)


def phone_player(name: str, url: str, folder: Path, enter: str = "") -> "Player":
    """The name is the program's, a hyphen and anything else. Kodi is filmed from a virtual screen."""
    here = Path(__file__).resolve().parent
    commands = {
        "ffmpeg": f"{FFMPEG} -analyzeduration 200000 -i {url} {FFMPEG_SCREEN}",
        "vlc": f"{VLC} {url}",
        "kodi": f"{here}/film-kodi {tempfile.mkdtemp(dir=folder)} {url}",
        "chromium": f"chromium --headless --no-sandbox --disable-gpu --disable-background-networking --disable-component-update"
                    f" --enable-logging=stderr --user-data-dir={tempfile.mkdtemp(dir=folder)} {here.as_uri()}/screen.html#{url}"}
    program = name.split("-")[0]
    return (Browser if program == "chromium" else Player)(name, enter + commands[program], folder / f"{name}.log")


class Player:
    def __init__(self, kind: str, command: str, log: Path, sums: Path | None = None) -> None:
        self.kind, self.sums = kind, sums
        self.shown: list[Picture] = []
        self.started_s = time.monotonic()
        self.log = log.open("wb", buffering=0)
        self.process = subprocess.Popen(command.split(), cwd=log.parent, start_new_session=True, stdout=subprocess.PIPE,
                                        stderr=subprocess.STDOUT if isinstance(self, Browser) else self.log)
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
            picture = picture_now(code)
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

    def decoded(self, numbers: dict[str, int]) -> list[int]:
        """Of ffmpeg as a box: the number of each picture that it has decoded, or -1 for one with a flaw."""
        assert self.sums is not None
        return [numbers.get(each, -1) for each in checksums(self.sums.read_text())] if self.shown else []

    def stop(self) -> None:
        os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()


class Browser(Player):
    """Its page reads the bar codes, and misses some on a busy machine."""

    def watch(self, screen: IO[bytes]) -> None:
        for line in screen:
            if bars := re.search(rb'"bars ([01]+)"', line):
                self.shown.append(picture_now(int(bars[1], 2)))
            else:
                self.log.write(line)
