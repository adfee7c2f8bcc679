"""Real transport streams, the product's receiver, and the damage in what it writes."""
import subprocess
from pathlib import Path

from rig.cluster import Cluster
from rig.multicast import Datagram
from rig.script import LAUNCHER, log, sh, spawn, until

X264 = "-c:v libx264 -preset ultrafast -sc_threshold 0"


def encode(name: str, to: str, size: str, kbps: int, seconds: int, options: str = "-g 25") -> list[Datagram]:
    """Writes a test picture and a tone to a file, and returns that for a group, timed by the stream's own clock."""
    sh(f"""ffmpeg -nostdin -v error -y -f lavfi -i testsrc2=640x360:r=25 -f lavfi -i sine=440:r=48000 -t {seconds} -s {size} \\
        {X264} -b:v {kbps}k -maxrate {kbps}k -bufsize {kbps}k -c:a mp2 -b:a 64k {options} -f mpegts {name}""")
    data = Path(name).read_bytes()
    packets = [data[at:at + 188] for at in range(0, len(data) - 187, 188)]
    clocks = [(n, (int.from_bytes(p[6:11], "big") >> 7) / 90000) for n, p in enumerate(packets) if p[3] & 0x20 and p[4] > 6 and p[5] & 0x10]
    times = [0.0] * clocks[0][0]
    for (first, start), (last, end) in zip(clocks, clocks[1:]):
        times += [start - clocks[0][1] + (end - start) * n / (last - first) for n in range(last - first)]
    return [(times[n], to, b"".join(packets[n:min(n + 7, len(times))])) for n in range(0, len(times), 7)]


def watch(cluster: Cluster, seconds: int, *flags: object) -> "subprocess.Popen[bytes]":
    """Viewer 1 watches channel 1 on tv1, into out.ts and `log("watch")`."""
    receiver = spawn("watch", LAUNCHER, "watch", "--ticket", cluster.ticket(1), "--agent", cluster.address("a0"), "--channel", 1,
                     "--interface", "tv1", "--output", "out.ts", "--for", seconds, *flags)
    until("the receiver is admitted", lambda: "asked for" in log("watch"), 40)
    return receiver


def damage(*sources: str) -> tuple[int, int, list[int]]:
    """The pictures in out.ts, those of them that no source has, and the runs of missing ones."""
    place = {digest: n for source in sources for n, digest in enumerate(_pictures(source))}
    shown = _pictures("out.ts")[:-3]
    right = [place[digest] for digest in shown if digest in place]
    return len(shown), len(shown) - len(right), [b - a - 1 for a, b in zip(right, right[1:]) if b - a != 1]


def _pictures(name: str) -> list[str]:
    lines = sh(f"ffmpeg -nostdin -v quiet -i {name} -map 0:v:0 -fps_mode passthrough -autoscale 0 -f framemd5 -", check=False)
    return [line.split(",")[-1].strip() for line in lines.splitlines() if not line.startswith("#")]
