#!/usr/bin/env python3
"""Many homes behind one snooping switch with two PONs. Their boxes are played by this script, and speak only IGMP.

It fails unless each has a `why` of its own, and each channel one stream that follows its slowest line and a PON's cut.
It judges no times, and needs no root.
"""
import argparse
import json
import socket
import ssl
import struct
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPSConnection
from pathlib import Path
from typing import Any

from network import SWITCH, Site, await_that, box_group, enter_own_network, host_of, ip
from video import broadcast, encode

TIERS_KBPS = (500, 1500)
CHANNELS = 8
SLOW_HOME = 2
IPV4, IGMP, QUERY = 0x800, 2, 0x11
IS_EXCLUDE, TO_INCLUDE = 2, 3
REPORTS = "224.0.0.22"


def checksum(data: bytes) -> bytes:
    return struct.pack("!H", -int.from_bytes(data, "big") % 0xFFFF)


def pon_of(home: int) -> int:
    return 1 + home // CHANNELS % 2


class Pon:
    """The boxes at the far end of one of the switch's ports."""

    def __init__(self, cable: str) -> None:
        self.cable = cable
        self.channels: dict[int, int] = {}
        self.heard_s: dict[str, float] = {}
        self.wire = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(IPV4))
        self.wire.bind((cable, IPV4))
        threading.Thread(target=self.listen, daemon=True).start()

    def join(self, home: int, channel: int) -> None:
        self.channels[home] = channel
        self.report(home, IS_EXCLUDE, channel)

    def leave(self, home: int) -> None:
        self.report(home, TO_INCLUDE, self.channels.pop(home))

    def groups(self) -> set[str]:
        return {group for group, at_s in self.heard_s.copy().items() if time.monotonic() - at_s < 0.5}

    def report(self, home: int, kind: int, channel: int) -> None:
        body = struct.pack("!2xHB3x4s", 1, kind, socket.inet_aton(box_group(channel)))
        header = struct.pack("!BBH4xBB", 0x46, 0xC0, 40, 1, IGMP)
        rest = socket.inet_aton(host_of(home)) + socket.inet_aton(REPORTS) + b"\x94\x04\0\0"
        packet = header + checksum(header + rest) + rest + b"\x22\0" + checksum(b"\x22\0" + body) + body
        self.wire.sendto(packet, (self.cable, IPV4, 0, 0, b"\x01\x00\x5e\0\0\x16"))

    def answer(self) -> None:
        for count, (home, channel) in enumerate(self.channels.copy().items()):
            self.report(home, IS_EXCLUDE, channel)
            time.sleep(0.002 if count % 10 == 0 else 0)

    def listen(self) -> None:
        while True:
            packet = self.wire.recv(64)
            if packet[9] != IGMP:
                self.heard_s[socket.inet_ntoa(packet[16:20])] = time.monotonic()
            elif packet[4 * (packet[0] & 0xF)] == QUERY:
                threading.Thread(target=self.answer, daemon=True).start()


def open_site(folder: Path, homes: range) -> Site:
    site = Site(folder, 1)
    site.links = [{"name": "line1", "mbps": 1000}, *({"name": f"line1/pon{pon}", "under": "line1", "mbps": 100} for pon in (1, 2))]
    ip([f"link add olt up {SWITCH}", "link set tv1 master olt", "link set tv1 type bridge_slave mcast_router 2",
        *(command for pon in (1, 2) for command in (
            f"link add pon{pon} master olt up type veth peer name homes{pon}", f"link set homes{pon} up",
            f"link set pon{pon} type bridge_slave mcast_flood off"))])
    (folder / "ports.csv").write_text("viewer,port,igmp_device,line_mbps,igmp_address\n" + "".join(
        f"{home},line1/pon{pon_of(home)}/home{home},tv,{1 if home == SLOW_HOME else 24},{host_of(home)}\n" for home in homes))
    with ThreadPoolExecutor() as pool:
        clips = [pool.submit(encode, folder / f"{rung}.ts", rung, kbps, "160x90", 120) for rung, kbps in enumerate(TIERS_KBPS)]
        site.start(CHANNELS, TIERS_KBPS)
    broadcast([(each.result(), kbps) for each, kbps in zip(clips, TIERS_KBPS)], CHANNELS)
    return site


def is_story_of(home: int, story: Any) -> bool:
    held_down = home != SLOW_HOME and home % CHANNELS == SLOW_HOME % CHANNELS
    place = story.get("place", {})
    return (place.get("way") == ["line1", f"line1/pon{pon_of(home)}"] and place.get("channel") == 1 + home % CHANNELS
            and (f"because viewer {SLOW_HOME} at" in story["explanation"]) == held_down)


def tell(folder: Path, homes: range) -> None:
    site = open_site(folder, homes)
    pons = {pon: Pon(f"homes{pon}") for pon in (1, 2)}
    profile = json.loads((folder / "keys/cluster.json").read_text())
    trust = ssl.create_default_context(cafile=folder / "keys/ca/ca.pem")

    def get(path: str) -> Any:
        with closing(HTTPSConnection("127.0.0.1", 7102, context=trust)) as api:
            api.request("GET", path, headers={"Authorization": f"Bearer {profile['token']}"})
            return json.load(api.getresponse())

    def await_streams(after: str, watching: int, low: int) -> None:
        def holds() -> bool:
            now = get("/v1/sites/0")
            rates = sorted(group["kbps"] for group in now.get("groups", []))
            return now.get("summary", {}).get("viewers") == watching and rates == [TIERS_KBPS[0]] * low + [TIERS_KBPS[1]] * (CHANNELS - low)
        await_that(f"{low} of the channels have the lower tier {after}", holds, 180)
        await_that(f"each PON has every stream {after}", lambda: all(len(pon.groups()) == CHANNELS for pon in pons.values()))
        print(f"Each channel has one stream {after}, and {low} of them the lower tier.")

    for home in homes:
        pons[pon_of(home)].join(home, 1 + home % CHANNELS)
        time.sleep(0.002)
    await_streams("at the start", len(homes), 1)
    for home in homes:
        await_that(f"home {home} has its own story", lambda: is_story_of(home, get(f"/v1/viewers/{home}?site=0")))
    print(f"Each of {len(homes)} homes has a story of its own.", site.run(f"why {SLOW_HOME + CHANNELS}", check=False).stdout, sep="\n")

    pons[pon_of(SLOW_HOME)].leave(SLOW_HOME)
    await_streams("once the slow line has left", len(homes) - 1, 0)
    site.ask_patiently(f"budget 0 {(2 * TIERS_KBPS[0] + (CHANNELS - 2) * TIERS_KBPS[1]) / 1000} --link line1/pon1")
    await_streams("after a PON's cut", len(homes) - 1, 2)
    site.nodes["relay-0"].kill()
    await_that("the other relay serves", lambda: "Serves the boxes" in site.log_of("relay-1"))
    time.sleep(10)  # a session that nobody had claimed would have ended
    await_streams("after the relay's death", len(homes) - 1, 2)
    print(site.run("site 0", check=False).stdout)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--homes", type=int, default=2000)
    parser.add_argument("--folder", type=Path, help="an empty one, in which the logs are kept")
    options = parser.parse_args()
    enter_own_network()
    with tempfile.TemporaryDirectory() as temporary:
        tell(options.folder or Path(temporary), range(1, options.homes + 1))


if __name__ == "__main__":
    main()
