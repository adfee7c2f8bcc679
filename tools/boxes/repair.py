#!/usr/bin/env python3
"""GStreamer and the Java client ask for what their lines lose, before and after the relay's death. A second GStreamer only reports.

Prints the share of pictures that each had damaged. That depends on the machine's pace, so it fails only if repairs do not reach who
should have them, or if `why` does not show the loss. It needs no root.
"""
import argparse
import re
import socket
import struct
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lossy_line import LossyLine
from network import Site, await_that, box_group, box_port, enter_own_network, host_of, ip, tier_group
from video import broadcast, encode, picture_numbers, whole_pictures

ASKER, CLIENT, REPORTER, STRANGER = 1, 2, 3, 4
NAMES = {ASKER: "GStreamer", CLIENT: "the Java client", REPORTER: "GStreamer without NACKs"}


def start_gstreamer(line: int, folder: Path) -> None:
    group, port = box_group(line), box_port(line)
    ip([f"route add {group} dev box{line}"])
    pipeline = f"""rtpsession name=session rtp-profile={'avpf' if line == ASKER else 'avp'} rtcp-min-interval=1000000000
        udpsrc uri=udp://{group}:{port} multicast-iface=box{line} buffer-size=4000000
          caps=application/x-rtp,media=video,clock-rate=90000,encoding-name=MP2T ! session.recv_rtp_sink
        session.recv_rtp_src ! rtprtxreceive payload-type-map=application/x-rtp-pt-map,33=(uint)96
          ! rtpssrcdemux ! rtpjitterbuffer do-retransmission={line == ASKER} ! rtpmp2tdepay ! filesink buffer-mode=unbuffered location={line}.out
        session.send_rtcp_src ! udpsink host={group} port={port + 1} auto-multicast=false loop=false sync=false async=false"""
    with (folder / f"gstreamer-{line}.log").open("wb") as log:
        subprocess.Popen(["gst-launch-1.0", *pipeline.split()], cwd=folder, stdout=log, stderr=log)


def damage(stream: bytes, numbers: dict[str, int]) -> str:
    """Of the pictures from the first whole one to the last."""
    whole = whole_pictures(stream, numbers)
    return f"{1 - len(whole) / (whole[-1] - whole[0] + 1):.2%} of {whole[-1] - whole[0] + 1}" if whole else "all"


def check_stranger(site: Site) -> None:
    """A line asks for the client's group, which it does not hold, and sends malformed RTCP."""
    group = tier_group(CLIENT, 1)
    # With a protocol, a socket would take the packets of every interface until it is bound.
    watcher, tap = (socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) for _ in range(2))
    watcher.bind((f"tv{STRANGER}", 0x800))
    tap.bind((f"tv{CLIENT}", 0x800))
    tap.settimeout(60)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender, watcher, tap:
        sender.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton(host_of(STRANGER)))

        def ask_and_garble() -> bool:
            seen = tap.recv(2000)[28:]
            sender.sendto(struct.pack("!BBHI", 0x81, 205, 3, 7) + seen[8:12] + seen[2:4] + b"\xff\xff", (group, 5005))
            sender.sendto(struct.pack("!BBHI", 0x81, 205, 9, 7), (group, 5005))
            return f"line{STRANGER}" in site.log_of("relay-0").partition("Malformed RTCP")[2]

        await_that("the relay has counted malformed RTCP", ask_and_garble)
        watcher.setblocking(False)
        try:
            while watcher.recv(2000)[9] != socket.IPPROTO_UDP:
                pass
            raise SystemExit("FAILED: a line got repairs of a group that it does not hold")
        except BlockingIOError:
            print("A line that does not hold the group gets no repair.")


def tell(folder: Path, kbps: int, size: str, seconds: float) -> None:
    tiers = (500, kbps)
    site = Site(folder, STRANGER)
    (folder / "ports.csv").write_text("viewer,port,igmp_device,line_mbps\n" + "".join(
        f"{line},line{line},{',' if line == CLIENT else 'tv,50'}\n" for line in (*NAMES, STRANGER)))
    lines = {line: LossyLine(line, 0.02) for line in NAMES}
    with ThreadPoolExecutor() as pool:
        encoding = [pool.submit(encode, folder / f"{rung}.ts", rung, tiers[rung], ("320x180", size)[rung], int(222 + 3 * seconds)) for rung in (0, 1)]
        site.start(len(NAMES), tiers, relays=1, scheme="rtp://")
    clips = [each.result() for each in encoding]
    numbers = picture_numbers(clips)
    ticket = site.run(f"ticket {CLIENT} --site 0").stdout.strip()
    broadcast(list(zip(clips, tiers)), len(NAMES), rtp=True)
    site.spawn("client", f"watch --ticket {ticket} --agent 127.0.0.1:7500 --channel {CLIENT} --interface box{CLIENT}"
                         f" --bandwidth-kbps 50000 --output {CLIENT}.out --for 600")
    start_gstreamer(ASKER, folder)
    start_gstreamer(REPORTER, folder)
    outputs = {line: folder / f"{line}.out" for line in NAMES}
    for line, output in outputs.items():
        await_that(f"{NAMES[line]} plays", lambda: output.exists() and output.stat().st_size > 500 * kbps)

    def figures(line: int) -> tuple[float, float]:
        said = re.search(r"lost ([\d.]+)% of its packets, and ([\d.]+)% after repair", site.run(f"why {line} --site 0").stdout)
        return (float(said[1]), float(said[2])) if said else (0, 0)

    spells: list[tuple[str, int, int, int]] = []

    def spell(name: str, loss: float) -> None:
        before = {line: each.repairs for line, each in lines.items()}
        for each in lines.values():
            each.loss = max(loss, 0.01)  # the relay keeps copies only once it has been asked
        for line in (ASKER, CLIENT):
            await_that(f"{NAMES[line]} gets repairs {name}", lambda: lines[line].repairs >= before[line] + 3)
        for each in lines.values():
            each.loss = loss
        sizes = {line: output.stat().st_size // 188 * 188 for line, output in outputs.items()}
        time.sleep(seconds)
        spells.extend((name, line, sizes[line], outputs[line].stat().st_size) for line in NAMES)

    spell("at 0.1% loss", 0.001)
    spell("at 1% loss", 0.01)
    for line in (ASKER, CLIENT):
        await_that(f"`why` shows that repairs help {NAMES[line]}", lambda: (seen := figures(line))[1] < seen[0])
    await_that("`why` shows the loss that a box reports", lambda: (seen := figures(REPORTER))[1] == seen[0] > 0)
    for line in NAMES:
        print(site.run(f"why {line} --site 0").stdout)
    check_stranger(site)
    site.start_standby()
    site.nodes["relay-0"].kill()
    await_that("the standby serves", lambda: "Serves the boxes" in site.log_of("relay-1"))
    time.sleep(0.5)
    spell("at 1% loss under the next relay", 0.01)
    for name, line, start, end in spells:
        print(f"{NAMES[line]} {name}: {damage(outputs[line].read_bytes()[start:end], numbers)} pictures damaged")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--kbps", type=int, default=1500, help="of the upper tier")
    parser.add_argument("--size", default="320x180", help="of its picture. One that is too small is mostly filler, whose loss harms nothing")
    parser.add_argument("--seconds", type=float, default=6, help="of each spell of loss")
    parser.add_argument("--folder", type=Path, help="an empty one, in which the logs are kept")
    options = parser.parse_args()
    enter_own_network()
    with tempfile.TemporaryDirectory() as temporary:
        tell(options.folder or Path(temporary), options.kbps, options.size, options.seconds)


if __name__ == "__main__":
    main()
