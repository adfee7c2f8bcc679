#!/usr/bin/env python3
"""Tickets in bulk, packages and stops, seen on every way in: a box, a phone, a web player and the example's datagram client.

It fails if a viewer does not get what it should, and judges no times. It needs no root.
"""
import argparse
import csv
import json
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.request import urlopen

from network import Site, await_that, box_group, box_port, enter_own_network
from players import SLATE, Player, box_player, phone_player
from video import broadcast, encode

TIERS_KBPS = (500, 1500)
HIGH = 1
BOX, OTHER_BOX, CLIENT, WEB, PHONE = 1, 2, 3, 4, 5


def expect(what: str, found: object, wanted: object) -> None:
    if found != wanted:
        raise SystemExit(f"FAILED: {what} is {found!r}, not {wanted!r}")


class Audience:
    def __init__(self, options: argparse.Namespace) -> None:
        self.site = Site(options.folder, 3)
        self.client_program = str(options.client)
        self.site.relay_flags += " --http 127.0.0.1:8080 --plain-http"
        self.site.agent_flags = "--http"
        self.agent = "127.0.0.1:7500"
        self.tickets: dict[int, str] = {}
        self.write_ports("")
        with ThreadPoolExecutor() as pool:
            encoding = [pool.submit(encode, self.site.folder / f"{rung}.ts", rung, kbps, "320x180", 120, "aac")
                        for rung, kbps in enumerate(TIERS_KBPS)]
            self.site.start(3, TIERS_KBPS, relays=1)
        broadcast([(each.result(), kbps) for each, kbps in zip(encoding, TIERS_KBPS)], 2)

    def write_ports(self, packages: str) -> None:
        (self.site.folder / "ports.csv").write_text("viewer,port,igmp_device,line_mbps,line_packages\n"
                                                    f"{BOX},line1,tv,50,{packages}\n{OTHER_BOX},line2,tv,50,{packages}\n{CLIENT},line3,,,\n")

    def issue(self, flags: str) -> None:
        (self.site.folder / "holders.csv").write_text("Viewer\n" + "".join(f"{each}\n" for each in range(CLIENT, 12_000)))
        printed = self.site.run(f"ticket --table holders.csv --site 0 {flags}").stdout
        self.tickets = {int(row["viewer"]): row["ticket"] for row in csv.DictReader(printed.splitlines())}
        expect("the number of tickets", len(self.tickets), 12_000 - CLIENT)

    def box(self, line: int, channel: int) -> Player:
        return box_player("ffmpeg", line, box_group(channel), box_port(channel), self.site.folder)

    def phone_url(self, channel: int) -> str:
        return f"http://127.0.0.1:8080/channels/{channel}.ts?ticket={self.tickets[PHONE]}&device=tv"

    def phone_status(self, channel: int) -> int:
        try:
            with urlopen(self.phone_url(channel)) as answer:
                return int(answer.status)
        except HTTPError as refusal:
            return refusal.code

    def web(self, call: str, body: dict[str, object] | None = None, repeats: int = 20) -> Any:
        try:
            answer = json.load(urlopen(f"http://{self.agent}/v1/{call}?ticket={self.tickets[WEB]}", json.dumps(body).encode() if body else None))
        except HTTPError as refusal:
            return self.web(call, body, repeats - 1) if repeats and refusal.code == 307 else json.load(refusal)
        if repeats and body and answer.get("outcome") == "pending":
            return self.web(call, {**body, "id": answer["id"]}, repeats - 1)
        return answer

    def start_client(self, channel: int) -> None:
        with (self.site.folder / "client.log").open("wb") as log:
            subprocess.Popen([sys.executable, "-B", self.client_program, self.agent, self.tickets[CLIENT], "--channel", str(channel)],
                             stdout=log, stderr=log)

    def client_says(self, words: str) -> None:
        await_that(f"the client's last line has '{words}'", lambda: words in self.site.log_of("client").strip().split("\n")[-1])


def packages(audience: Audience) -> None:
    site = audience.site
    network = site.folder / "network.yaml"
    network.write_text(json.dumps({**json.loads(network.read_text()), "packages": {"basic": ["ch1"], "sport": ["2-3"]}}))
    print(site.run("config apply network.yaml").stdout)
    audience.write_ports("basic")
    expect("the status for an unknown package", site.run("ticket 9 --site 0 --packages film", check=False).returncode, 2)
    audience.issue("--packages basic")
    await_that("the line has its package", lambda: site.run(f"watch --viewer {OTHER_BOX} --channel 2 --for 0", check=False).returncode == 1)

    box, other_box = audience.box(BOX, 1), audience.box(OTHER_BOX, 2)
    audience.start_client(2)
    audience.client_says("refused: not_entitled")
    expect("the web player's refusal", audience.web("tune", {"channel": 2, "device": "tv"})["reason"], "not_entitled")
    expect("the phone's status", audience.phone_status(2), 403)
    await_that("the box outside its package has the slate", lambda: other_box.shows(SLATE))
    print(site.run(f"why {OTHER_BOX} --site 0").stdout)

    audience.start_client(1)
    audience.client_says("channel 1 at")
    expect("the web player's outcome", audience.web("tune", {"channel": 1, "device": "tv"})["outcome"], "admitted")
    phone = phone_player("ffmpeg-ts", audience.phone_url(1), site.folder)
    await_that("the box and the phone play", lambda: box.shows(HIGH) and phone.shows(HIGH))

    for viewer in (BOX, CLIENT, WEB, PHONE):
        expect("a stop", site.ask(f"priority {viewer} stop --site 0")["state"], "in_force")
    expect("the site's load", site.ask("site 0")["summary"]["committed_kbps"], 0)
    audience.client_says("session ended (stopped)")
    expect("the web player's error", audience.web("tune", {"channel": 1, "device": "tv"})["error"], "an operator has stopped this viewer")
    await_that("the box has the slate, and the phone's stream has ended", lambda: box.shows(SLATE) and phone.process.poll() is not None)
    expect("the phone's status", audience.phone_status(1), 403)
    print(site.run("audit").stdout)
    site.run(f"priority {BOX} clear --site 0")
    await_that("the box plays again", lambda: box.shows(HIGH))
    expect("what the box outside its package has shown", {each.rung for each in other_box.shown}, {SLATE})
    print(f"The box is back after {time.monotonic() - box.started_s:.0f} s.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--folder", type=Path, help="an empty one, in which the logs are kept")
    parser.add_argument("--client", type=Path, default=Path(__file__).resolve().parents[2] / "examples/python/viewer.py")
    options = parser.parse_args()
    enter_own_network()
    with tempfile.TemporaryDirectory() as temporary:
        options.folder = options.folder or Path(temporary)
        packages(Audience(options))


if __name__ == "__main__":
    main()
